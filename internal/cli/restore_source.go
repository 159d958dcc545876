package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"filippo.io/age"
	"github.com/spf13/cobra"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
	"github.com/keelhaul/keelhaul/internal/mirror"
)

// A source is the file of a backup, or the directory of a mirror.
type source struct {
	path, at      string
	identityFiles []string
	signed        bool

	isMirror   bool
	identities []age.Identity
	// pages can be read again and again, once they have been verified.
	pages backup.Pages
	// cut is the one that was found, if the same flags may find another later.
	cut   *mirror.Moment
	files []*os.File
}

func (s *source) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&s.at, "at", "", "take a mirror's cut of this `time`: RFC 3339, \"2027-01-08 03:00\", 10m (ago), or a cut's EPOCH/INDEX")
	s.addReadingFlags(command)
}

func (s *source) addReadingFlags(command *cobra.Command) {
	command.Flags().BoolVar(&s.signed, "signed", false, signedUsage)
	command.Flags().StringArrayVar(&s.identityFiles, "identity", nil, "decrypt with the private key in this `file`, from age-keygen; may be repeated")
}

func (s *source) prepare(path string) (err error) {
	info, err := os.Stat(path)
	if err != nil && path != "-" {
		return err
	}
	if s.path, s.isMirror = path, path != "-" && info.IsDir(); s.at != "" && !s.isMirror {
		return fmt.Errorf("--at needs the directory of a mirror, and %s is a file", path)
	}
	if s.signed && !s.isMirror {
		return fmt.Errorf("--signed needs the directory of a mirror, and %s is a file", path)
	}
	if s.identities, err = backup.Identities(s.identityFiles); err != nil {
		return fmt.Errorf("--identity: %w", err)
	}
	return nil
}

// prepareMirror is for a command that takes no backup.
func (s *source) prepareMirror() error {
	if err := s.prepare(s.path); err != nil || s.isMirror {
		return err
	}
	return fmt.Errorf("%s is not the directory of a mirror", s.path)
}

func (s *source) close() {
	for _, file := range s.files {
		file.Close()
	}
}

// hold keeps a mirror from dropping a cut's files until the source is closed.
func (s *source) hold(cut *mirror.Moment) error {
	held, err := cut.Hold()
	if err == nil {
		s.files = append(s.files, held)
	}
	return err
}

// nameCut says before any change how to get the same cut again, and returns a function that adds this to the error of a restore that may have begun.
func (s *source) nameCut(r *run) func(error) error {
	if s.cut != nil {
		r.warn("this is the cut of %s; if you run this again, give --at %s", mirror.Time(s.cut.Time), s.cut.Stamp())
	}
	return func(err error) error {
		if _, partly := errors.AsType[partlyDone](err); s.cut != nil && (partly || errors.Is(err, backup.ErrUnfinished)) {
			return fmt.Errorf("%w\nGive --at %s next time, or it may take another cut", err, s.cut.Stamp())
		}
		return err
	}
}

// verify reads and checks all of it.
func (s *source) verify(r *run, again bool) (*backup.Verified, error) {
	if s.isMirror {
		moment, err := s.moment(r)
		if err != nil {
			return nil, err
		}
		purpose := toCheck
		if again {
			purpose = toChange
		}
		reader, err := s.readerOf(r, moment, purpose)
		if err != nil {
			return nil, err
		}
		if err := s.hold(moment); err != nil {
			return nil, err
		}
		if s.pages = moment.Pages(reader); s.at != moment.Stamp() {
			s.cut = moment
		}
		return interruptibly(r.ctx, func() (*backup.Verified, error) { return moment.Verify(reader) })
	}
	var err error
	file := os.Stdin
	if s.path != "-" {
		if file, err = os.Open(s.path); err != nil {
			return nil, err
		}
	}
	s.files = append(s.files, file)
	var content io.Reader = file
	if _, piped := file.Seek(0, io.SeekStart); piped != nil && again {
		if file, err = scratchFile(); err != nil {
			return nil, err
		}
		s.files, content = append(s.files, file), io.TeeReader(content, file)
	}
	s.pages = func(yield func(*pb.Page, error) bool) { backup.Open(fromStart(file), s.identities)(yield) }
	verified, err := backup.VerifyPages(backup.Open(content, s.identities))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.path, err)
	}
	return verified, nil
}

// moment returns the cut that --at names.
func (s *source) moment(r *run) (*mirror.Moment, error) {
	if epoch, index, ok := mirror.ParseStamp(s.at); ok {
		return interruptibly(r.ctx, func() (*mirror.Moment, error) { return mirror.FindStamp(s.path, epoch, index) })
	}
	var at time.Time
	if s.at != "" {
		var err error
		if at, err = pastTime(s.at); err != nil {
			return nil, fmt.Errorf("--at: %w", err)
		}
	}
	future := at.After(time.Now())
	moment, err := interruptibly(r.ctx, func() (*mirror.Moment, error) { return mirror.Find(s.path, at) })
	if future && (err != nil || !moment.Time.Equal(at)) { // A cut may have such a time, by the mirror's clock.
		return nil, errors.Join(fmt.Errorf("--at: %s is in the future; check its time zone", localTime(at.UnixMilli())), err)
	}
	return moment, err
}

func pastTime(text string) (time.Time, error) {
	now := time.Now()
	at, err := parseTime(text, now, now.AddDate(0, 0, -1))
	if err == nil && at.Unix() <= 0 {
		err = fmt.Errorf("%q is before 1970", text)
	}
	return at, err
}

// printTrail has a mirror answer in a group's place.
func (s *source) printTrail(r *run, request *pb.AuditRequest) error {
	if err := s.prepareMirror(); err != nil {
		return err
	}
	moment, err := s.moment(r)
	if err != nil {
		return err
	}
	reader, err := s.readerOf(r, moment, toRead)
	if err != nil {
		return err
	}
	records, err := interruptibly(r.ctx, func() ([]*pb.AuditRecord, error) { return moment.Audit(request, reader) })
	if errors.Is(err, pb.Error_ERROR_NOT_AUDITED) {
		return fmt.Errorf("no trail had all of these keys at %s", mirror.Time(moment.Time))
	} else if err != nil {
		return err
	}
	if moment.Unswept() {
		defer r.warn("a large deletion was being cleared away then, so the trail may lack some of its records")
	}
	defer r.warn("that is the trail as the mirror had it at %s", localTime(moment.Time.UnixMilli()))
	return r.printTrail(request, func(context.Context, *pb.Request) (*pb.Response, error) {
		return &pb.Response{Header: &pb.Header{Epoch: moment.Epoch}, Result: &pb.Response_Audit{Audit: &pb.AuditResponse{Records: records}}}, nil
	})
}
