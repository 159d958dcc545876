package client

import (
	"slices"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

func TestLearnedEndpointsComeAndGoAndGivenOnesStay(t *testing.T) {
	r := newReplicas([]string{"given:1"})
	for _, step := range []struct{ named, want []string }{
		{[]string{"https://given:1", "https://a:1", "https://b:1"}, []string{"a:1", "b:1", "given:1"}},
		{[]string{"https://b:1", "https://c:1"}, []string{"b:1", "c:1", "given:1"}},
		{[]string{"damaged"}, []string{"b:1", "c:1", "given:1"}},
	} {
		r.follow(convert(step.named, func(url *string) *pb.Member { return &pb.Member{ClientUrl: *url} }))
		got := convert(r.order, func(one **replica) string { return (*one).address })
		if slices.Sort(got); !slices.Equal(got, step.want) {
			t.Fatalf("after %v it has %v", step.named, got)
		}
	}
}
