package config

// MembersEdition returns a comparable value. While that stays the same so does Members, unless memory is damaged.
func (c *Config) MembersEdition() any {
	if c.latest == nil {
		return c.Manifest()
	}
	return [2]any{c.Manifest(), c.latest.Load()}
}
