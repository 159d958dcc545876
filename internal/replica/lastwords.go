package replica

import (
	"errors"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// Why [SayLastWords] leaves none.
var (
	ErrNoVote    = errors.New("the replica has no vote")
	ErrNoMark    = errors.New("the replica's mark is not there")
	ErrNoRunCopy = errors.New("the run directory has no current copy of the mark")
)

// SayLastWords ends the vote of a replica that is not running, and records that in its mark: see
// lastwords.go in package consensus. It does nothing if the mark has last words already.
//
// Only the copy in the run directory proves that a mark is its incarnation's last. That copy goes first,
// so that wherever this is interrupted, no process can vote again for an incarnation that any disk says has ended.
func SayLastWords(config *Config) error {
	config.complete()
	// To open the log without its mark would remove the copy.
	if wal.PeekMark(config.Marks, config.MarkName, config.Binding, config.WAL) == nil {
		return ErrNoMark
	}
	s := logWriter{config: config}
	defer s.close()
	found, err := s.open()
	if err != nil {
		return err
	}
	switch mark, sameBoot := found.Latest(config.Signer()); {
	case !config.Signer().Owns(&mark) || mark.Incarnation != found.Mark.Incarnation:
		return ErrNoMark
	case mark.Ended == mark.Incarnation:
		return nil
	case !mark.Voter:
		return ErrNoVote
	case !sameBoot:
		return ErrNoRunCopy
	default:
		if err := s.log.GiveUpBootCopy(); err != nil {
			return err
		}
		mark.SayLastWords()
		config.Signer().SignMark(&mark)
		return s.write(&protocol.Write{Mark: mark})
	}
}
