package config

import "bytes"

// pledgeFile has the proposal for the next manifest to which this replica has pledged itself: see package change.
const pledgeFile = "pledge"

// Pledge returns the proposal to which this replica is pledged, or nil. If it has none for the next manifest, it takes the one offered.
// Where nothing can be kept beside the keys, a pledge ends with the call, and only the log's record keeps rivals out.
func (c *Config) Pledge(offered []byte) []byte {
	c.keeper.writing.Lock()
	defer c.keeper.writing.Unlock()
	path := c.kept(pledgeFile)
	kept, err := readFile(path)
	if unreadable(path, err) {
		return nil
	}
	pledge := c.Manifest().FirstProposal(c.AuthorityKey, kept, offered)
	if pledge != nil && !bytes.Equal(pledge, kept) {
		var w writer
		w.write(path, pledge, 0o600)
		_ = w.sync() // the command fails on such a replica once it cannot keep the manifest either
	}
	return pledge
}
