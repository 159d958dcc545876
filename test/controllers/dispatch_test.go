//go:build controllers

package controllers

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/keelhaul/keelhaul/client"
)

// The programs use the wheel and the C library as they are shipped. Half of them come by a gateway.
// No controller has feeder 199, so the dispatcher must always name it.
func TestTheDispatchersThroughAPauseAndANewMember(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3, true)
	gateway, err := g.StartGateway("gw")
	check(t, err)
	check(t, gateway.AwaitServing(patience))
	g.keelhaul("cert", "issue", "dispatcher", "--dir", ".", "--write", "setpoints/", "--write", "dispatch/", "--read", "acks/")
	g.keelhaul("cert", "issue", "feeders", "--dir", ".", "--read", "setpoints/", "--read", "dispatch/", "--write", "acks/")
	began, direct, indirect := g.do(client.Get("k")).Stamp, g.Endpoints(), []string{gateway.Endpoint}
	feeders := []*process{
		start(t, g.environment("feeders", direct), "release", "feeders-python", "0", "49"),
		start(t, g.environment("feeders", indirect), "release", "feeders-python", "50", "99"),
		start(t, g.environment("feeders", direct), "release", "feeders-c", "100", "149"),
		start(t, g.environment("feeders", indirect), "release", "feeders-c", "150", "198"),
	}
	dispatchers := map[string]*process{
		"north": start(t, g.environment("dispatcher", direct), "release", "dispatcher", "north"),
		"south": start(t, g.environment("dispatcher", indirect), "release", "dispatcher", "south"),
	}

	// awaitRound waits until a dispatcher has heard from all once more, and all take it for the leader.
	awaitRound := func() (leader string) {
		before := map[string]int{"north": len(dispatchers["north"].said("plan ")), "south": len(dispatchers["south"].said("plan "))}
		await(t, "a plan that all have acknowledged", func() bool {
			for name, p := range dispatchers {
				doubts := func(f *process) bool {
					said := f.said("leader ")
					return len(said) == 0 || said[len(said)-1].text != name
				}
				if slices.ContainsFunc(p.said("plan ")[before[name]:], func(l line) bool { return strings.HasSuffix(l.text, " lacks 199") }) && !slices.ContainsFunc(feeders, doubts) {
					leader = name
				}
			}
			return leader != ""
		})
		return leader
	}
	for round := range 2 {
		paused := dispatchers[awaitRound()]
		refusals := len(paused.said("standing by: "))
		check(t, paused.Process.Signal(syscall.SIGSTOP))
		if round == 0 {
			g.replace(0, 3)
		}
		for dispatchers[awaitRound()] == paused {
		}
		check(t, paused.Process.Signal(syscall.SIGCONT))
		await(t, "the old leader to stand by", func() bool { return len(paused.said("standing by: ")) > refusals })
	}
	awaitRound()
	for _, p := range dispatchers {
		p.kill()
	}

	plans, acknowledged := g.plansSince(began)
	for _, p := range dispatchers {
		for _, said := range p.said("plan ") {
			plan, lacking, _ := strings.Cut(said.text, " lacks ")
			for feeder := range 200 {
				if number := fmt.Sprint(feeder); !slices.Contains(strings.Split(lacking, ","), number) && !acknowledged["acks/"+number+"="+plan] {
					t.Fatalf("a dispatcher believes that feeder %d has acknowledged plan %s", feeder, plan)
				}
			}
		}
	}
	for i, f := range feeders {
		await(t, "the last plan", func() bool {
			return len(f.said(fmt.Sprintf("applying %d setpoints, from %s", 50-i/3, plans[len(plans)-1]))) > 0
		})
		var applied []string
		for _, said := range f.said(fmt.Sprintf("applying %d setpoints, from ", 50-i/3)) {
			applied = append(applied, said.text)
		}
		if len(applied) != len(f.said("applying ")) || len(applied) > len(plans) || !slices.Equal(applied, plans[len(plans)-len(applied):]) {
			t.Errorf("%s applied %v of the plans %v", f.Args, f.said("applying "), plans)
		}
	}
}

// plansSince reads the history, in which each plan must be whole, and follow the last of its own leader or an earlier one.
func (g *group) plansSince(began client.Stamp) (plans []string, acknowledged map[string]bool) {
	g.do(client.DeleteAll(client.Prefix("dispatch/"))) // so that no plan is still on its way
	end, last := g.do(client.Put("end", nil)).Stamp, []uint64(nil)
	acknowledged = map[string]bool{}
	for change, err := range g.operator.Watch(g.t.Context(), client.Prefix(""), began) {
		if check(g.t, err); change.Stamp == end {
			break
		}
		for _, event := range change.Events {
			acknowledged[event.Key+"="+string(event.Value)] = true
		}
		if !strings.HasPrefix(change.Events[0].Key, "setpoints/") {
			continue
		}
		plan, numbers := string(change.Events[0].Value), make([]uint64, 2)
		_, err := fmt.Sscanf(plan, "%d.%d", &numbers[0], &numbers[1])
		differs := func(e client.Event) bool { return string(e.Value) != plan }
		if check(g.t, err); len(change.Events) != 200 || slices.ContainsFunc(change.Events, differs) || slices.Compare(numbers, last) <= 0 {
			g.t.Fatalf("after the plans %v comes %s, in a change of %d keys", plans, plan, len(change.Events))
		}
		plans, last = append(plans, plan), numbers
	}
	return plans, acknowledged
}
