package cli

import (
	"context"
	"errors"
	"strings"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
	"github.com/keelhaul/keelhaul/internal/mirror"
)

// advise adds what to do next to an error.
func advise(err error) error {
	if err == nil {
		return nil
	}
	return advised{err, adviceFor(err)}
}

type advised struct {
	error
	advice string
}

func (a advised) Unwrap() error { return a.error }

// Error leaves out the program's name, which main puts in front.
func (a advised) Error() string {
	return strings.TrimSpace(strings.ReplaceAll(a.error.Error(), "keelhaul: ", "") + "\n" + a.advice)
}

// partlyDone is the error of a command that may have made some of its writes. It says itself how to go on.
type partlyDone struct{ error }

func (p partlyDone) Unwrap() error { return p.error }

func adviceFor(err error) string {
	if errors.Is(err, backup.ErrUnfinished) {
		return `Run it again, with --replace. Left alone, the group opens a new epoch in 20 s on its old keys; see "keelhaul epochs".`
	}
	if _, partly := errors.AsType[partlyDone](err); partly || errors.Is(err, backup.ErrUnconfirmed) {
		return "" // What is true of the request that failed is not true of the command.
	}
	if _, unknown := errors.AsType[*client.UnknownOutcomeError](err); unknown {
		if _, safe := errors.AsType[repeatable](err); safe {
			return "Run the same command again: it applies once."
		}
		return `Read the key with "keelhaul get" before you try again.`
	}
	if _, reset := errors.AsType[*client.EpochChange](err); reset {
		return `See "keelhaul epochs", read the keys again, and start a new watch.`
	}
	// gRPC passes on a replica's TLS alert only as text.
	if (errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrCertificate)) && strings.Contains(err.Error(), "remote error: tls:") {
		return `Nothing was changed. Give --cert and --key that the group trusts; the replica's log says under "refused-certificate" what is wrong.`
	}
	for _, known := range []struct {
		err    error
		advice string
	}{
		{context.Canceled, ""},
		{backup.ErrDamaged, "Nothing was changed. Use another copy, or an earlier backup."},
		{mirror.ErrDamaged, `Nothing was changed. Use another copy of the files, or an earlier time with --at; "keelhaul mirror check" lists the times.`},
		{client.ErrBusy, `Nothing was changed. Give a longer --timeout to wait the overload out; "keelhaul top" shows the load.`},
		{client.ErrUnavailable, `Nothing was changed. Check --endpoints and the TLS flags, and look at the group with "keelhaul status"; "keelhaul up" starts a local one.`},
		{client.ErrCertificate, "Nothing was changed. Check --cacert, --cert and --key, the endpoints' host names, and this machine's clock."},
		{client.ErrOtherGroup, "Nothing was changed. Give the endpoints of one group, and check --group or $KEELHAUL_GROUP. If it has been rebuilt, run the command again."},
		{client.ErrRevoked, `Get a new one with "keelhaul cert issue", where the group was made.`},
		{client.ErrDenied, `"keelhaul cert list" and "keelhaul role list", where the group was made, show each client's rights. Behind a gateway, it also needs the gateway's.`},
		{client.ErrLeaseNotFound, `It has run out, been revoked, or is another client's. Make another with "keelhaul lease grant".`},
		{client.ErrCompacted, "History is trimmed as it grows. Read the keys as they are now, and go on from there."},
		{client.ErrFutureRevision, `"keelhaul epochs" shows the latest index.`},
		{client.ErrNotANumber, `Set the counter with "keelhaul put KEY 0", or use another key.`},
		{client.ErrOverflow, `The counter is unchanged. Set it with "keelhaul put".`},
		{client.ErrNoSpace, `Free some with "keelhaul del"; writes resume by themselves.`},
		{client.ErrTooLarge, "A request may be 1.5 MiB. Split the value over several keys."},
		{client.ErrTooMuchWork, "Use a longer prefix."},
		{client.ErrSequencePassed, `Nothing was changed. "keelhaul producer list" shows the latest.`},
		{client.ErrSequenceReused, "Nothing was changed. Give each new write a higher --sequence."},
		{client.ErrProducerTaken, `Choose another name, or have its owner run "keelhaul producer retire".`},
		{pb.Error_ERROR_NOT_AUDITED, `"keelhaul audit list" shows the audited prefixes, and "keelhaul audit enable" adds one.`},
		{pb.Error_ERROR_INVALID_AUDIT, `"keelhaul audit list" shows the others. A disabled one counts until it is empty; see "keelhaul audit disable --erase".`},
		{client.ErrLocked, "Leave out --no-wait to wait for it."},
	} {
		if errors.Is(err, known.err) {
			return known.advice
		}
	}
	return ""
}
