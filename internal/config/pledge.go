package config

// pledgeFile has the proposal for the next manifest to which this replica has pledged itself: see package change.
const pledgeFile = "pledge"

// Pledge returns the proposal to which this replica is pledged, or nil. If it has none for the next manifest, it takes the one offered.
// It answers an offer only with a pledge that it has just synced, since the file may be left from a write that failed.
func (c *Config) Pledge(offered []byte) []byte {
	c.keeper.writing.Lock()
	defer c.keeper.writing.Unlock()
	path := c.kept(pledgeFile)
	kept, err := readFile(path)
	if unreadable(path, err) {
		return nil
	}
	pledge := c.Manifest().FirstProposal(c.AuthorityKey, kept, offered)
	if pledge != nil && len(offered) > 0 {
		var w writer
		if w.write(path, pledge, 0o600); w.sync() != nil {
			return nil
		}
	}
	return pledge
}
