// Runs the commands of ../../doc.go.
package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
)

type driver struct {
	kh            *client.Client
	lease         *client.Lease
	lock          *client.Lock
	held          holding
	release       func(context.Context) error
	follower      *client.Follower
	key, producer string
	written       client.Stamp
}

type holding interface {
	Until() time.Time
	Err() error
	Done() <-chan struct{}
}

var (
	ctx      = context.Background()
	refusals = map[string]error{
		"certificate": client.ErrCertificate, "other_group": client.ErrOtherGroup,
		"denied": client.ErrDenied, "fenced": client.ErrFenced, "lease_ended": client.ErrLeaseNotFound, "locked": client.ErrLocked,
		"not_a_number": client.ErrNotANumber, "overflow": client.ErrOverflow, "too_large": client.ErrTooLarge,
		"sequence_lost": client.ErrSequenceLost, "sequence_passed": client.ErrSequencePassed, "sequence_reused": client.ErrSequenceReused, "revoked": client.ErrRevoked,
	}
)

func main() {
	d := driver{producer: os.Args[1]}
	config, err := client.ConfigFromEnvironment()
	if given := os.Getenv("GIVEN_ENDPOINTS"); given != "" {
		config = client.Config{Endpoints: []string{given}}
	} else if err != nil {
		log.Fatal(err)
	}
	config.Timeout = time.Duration(number(os.Args[2])) * time.Millisecond
	config.Heartbeat = time.Duration(number(os.Getenv("HEARTBEAT_MS"))) * time.Millisecond
	config.OnEpoch = func(change *client.EpochChange) {
		fmt.Println("! epoch", choose(change.MayHaveLost(d.key, d.written), "lost", "kept"))
	}
	if d.kh, err = client.New(config); err != nil {
		log.Fatal(err)
	}
	if err := os.Chdir(cmp.Or(os.Getenv("THEN_GO_TO"), ".")); err != nil {
		log.Fatal(err)
	}
	defer d.kh.Close()
	lines := bufio.NewScanner(os.Stdin)
	for lines.Buffer(nil, math.MaxInt); lines.Scan(); {
		fmt.Println("=", outcome(d.run(strings.Split(lines.Text(), " "))))
	}
}

func outcome(answer any, err error) any {
	if err == nil {
		return answer
	}
	log.Print(err)
	if _, unknown := errors.AsType[*client.UnknownOutcomeError](err); unknown {
		return "unknown"
	}
	for code, refusal := range refusals {
		if errors.Is(err, refusal) {
			return "refused " + code
		}
	}
	if errors.Is(err, client.ErrTooManyOps) {
		return "refused too_large"
	} else if errors.Is(err, pb.Error_ERROR_DUPLICATE_KEY) || errors.Is(err, pb.Error_ERROR_MALFORMED) {
		return "refused invalid"
	}
	return choose(errors.Is(err, client.ErrUnavailable), "unavailable", err.Error())
}

func (d *driver) run(word []string) (answer any, err error) {
	switch word[0] {
	case "get":
		read, err := d.kh.Get(ctx, word[1])
		return shown(read.Found(), read.Value()), err
	case "modified":
		read, err := d.kh.Get(ctx, word[1])
		return read.Entry().Modified, err
	case "list":
		read, err := d.kh.List(ctx, client.Prefix(word[1]))
		return "entries" + pairs(read.Entries...), err
	case "put":
		return d.write(client.Put(word[1], unescape(word[2])), word, word[3:])
	case "swap":
		return d.write(client.CompareAndSwap(word[1], uint64(number(word[3])), unescape(word[2])), word, word[4:])
	case "delete":
		return d.write(client.Delete(word[1]), word, word[2:])
	case "add":
		return d.write(client.Add(word[1], number(word[2])), word, word[3:])
	case "many":
		return d.write(many(word[1]), word, word[2:])
	case "sequence":
		read, err := d.kh.Do(ctx, client.InspectProducer(d.producer))
		return append(read.Producers, client.Producer{})[0].Sequence, err
	case "as":
		d.producer = word[1]
	case "stamp":
		return fmt.Sprint(d.kh.Stamp().Epoch, d.kh.Stamp().Index), nil
	case "lease":
		if d.lease, err = d.kh.KeepLease(ctx, time.Duration(number(word[1]))*time.Second); err == nil {
			d.hold(d.lease, d.lease.Revoke)
		}
	case "lock", "lead":
		options := client.LockOptions{TTL: time.Duration(number(word[2])) * time.Second, Value: choose(word[0] == "lead", unescape(word[3]), nil)}
		if d.lock, err = choose(word[3] == "wait" || word[0] == "lead", d.kh.Lock, d.kh.TryLock)(ctx, word[1], options); err == nil {
			d.hold(d.lock, d.lock.Unlock)
			return d.lock.Token(), nil
		}
	case "leader":
		leader, err := d.kh.Leader(ctx, word[1])
		return named(leader), err
	case "observe":
		go d.observe(word[1])
	case "remaining":
		return choose(d.held.Err() == nil, time.Until(d.held.Until()).Milliseconds(), 0), nil
	case "release":
		err = d.release(ctx)
	case "watch":
		go d.watch(client.Prefix(word[1]))
	case "follow":
		d.follower = d.kh.Follow(ctx, word[1], client.FollowOptions{File: word[2], Refresh: time.Hour, OnChange: func(read client.Result) {
			fmt.Println("! value", shown(read.Found(), read.Value()))
		}})
	case "known":
		known, ok := d.follower.LastKnown()
		age := choose(known.Age == math.MaxInt64, "undated", fmt.Sprint(known.Age.Milliseconds()))
		return choose(ok, choose(known.Lost, "lost ", "")+shown(known.Found, known.Value)+" "+age, "nothing"), nil
	default:
		err = fmt.Errorf("no such command: %s", word[0])
	}
	return "ok", err
}

func (d *driver) write(op client.Op, word, options []string) (string, error) {
	for _, option := range options {
		switch option {
		case "leased":
			op = op.WithLease(d.lease.ID())
		case "fenced":
			op = op.Fenced(d.lock.Held())
		default:
			op = op.Once(d.producer, uint64(number(option)))
		}
	}
	result, err := d.kh.Do(ctx, op)
	d.key, d.written = word[1], result.Stamp
	answer := choose(word[0] == "put" || result.Succeeded || result.Count > 0, "ok", "no")
	return choose(word[0] == "add", fmt.Sprint(result.Counter), answer) + choose(result.Duplicate, " duplicate", ""), err
}

func many(steps string) client.Op {
	values, deletions, conditions := map[string][]byte{}, []string(nil), []client.Condition(nil)
	for step := range strings.FieldsFuncSeq(steps, func(r rune) bool { return r == ',' }) {
		if key, value, ok := strings.Cut(step, "="); ok {
			values[key] = unescape(value)
		} else if key, index, ok := strings.Cut(step, "@"); ok {
			conditions = append(conditions, client.Modified(client.Key(key), client.Equal, uint64(number(index))))
		} else {
			deletions = append(deletions, step)
		}
	}
	op := client.PutMany(values, deletions...)
	return choose(conditions == nil, op, client.If(conditions...).Then(op))
}

func (d *driver) hold(held holding, release func(context.Context) error) {
	d.held, d.release = held, release
	go func() {
		if <-held.Done(); !errors.Is(held.Err(), client.ErrReleased) && !errors.Is(held.Err(), client.ErrClosed) {
			fmt.Println("! lost")
		}
	}()
}

// watch takes its snapshots as the documentation of Watch says.
func (d *driver) watch(span client.Span) {
	for {
		read, err := d.kh.List(ctx, span)
		if refused(err) || err != nil {
			return
		}
		fmt.Println("! snapshot" + pairs(read.Entries...))
		for change, err := range d.kh.Watch(ctx, span, read.Stamp) {
			var text strings.Builder
			for _, event := range change.Events {
				text.WriteString(choose(event.Deleted, " "+event.Key, pairs(event.Entry)))
			}
			if err == nil {
				fmt.Println("! change" + text.String())
			} else if refused(err) {
				return
			}
		}
	}
}

func (d *driver) observe(name string) {
	for leader, err := range d.kh.WatchLeader(ctx, name) {
		if !refused(err) && err == nil {
			fmt.Println("! leader", named(leader))
		}
	}
}

func named(leader client.Leader) string {
	return choose(leader.Found, fmt.Sprint(leader.Token, " ", shown(true, leader.Value)), "none")
}

// refused tells of an error that ends a watch for good.
func refused(err error) bool {
	for code, refusal := range refusals {
		if errors.Is(err, refusal) {
			fmt.Println("! refused", code)
			return true
		}
	}
	return false
}

func pairs(entries ...client.Entry) string {
	var text strings.Builder
	for _, entry := range entries {
		text.WriteString(" " + entry.Key + "=" + shown(true, entry.Value))
	}
	return text.String()
}

func shown(found bool, value []byte) string {
	return choose(found, url.PathEscape(string(value)), "missing")
}

func unescape(text string) []byte {
	value, _ := url.PathUnescape(text)
	return []byte(value)
}

func number(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 64)
	return n
}

func choose[T any](first bool, a, b T) T {
	if first {
		return a
	}
	return b
}
