package names

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
	"github.com/keelhaul/keelhaul/internal/kv"
)

// hosts has the last byte of each address of a name. A replica serves at 127.0.0.1, and one at 127.0.0.2 is paused.
var hosts = map[string][]byte{"well.test.": {1, 2}, "paused.test.": {2, 1}}

func TestMain(m *testing.M) {
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go answer(far)
		return near, nil
	}}
	os.Exit(m.Run())
}

// answer serves one query of DNS over a stream.
func answer(link net.Conn) {
	defer link.Close()
	var size uint16
	var message dnsmessage.Message
	if binary.Read(link, binary.BigEndian, &size) != nil {
		return
	}
	if query, _ := io.ReadAll(io.LimitReader(link, int64(size))); message.Unpack(query) != nil || len(message.Questions) != 1 {
		return
	}
	message.Response, message.Authoritative = true, true
	if asked := message.Questions[0]; asked.Type == dnsmessage.TypeA {
		for _, last := range hosts[asked.Name.String()] {
			header := dnsmessage.ResourceHeader{Name: asked.Name, Class: asked.Class}
			message.Answers = append(message.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, last}}})
		}
	}
	reply, _ := message.Pack()
	link.Write(slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply))
}

func TestANameLeadsPastAnAddressThatHangs(t *testing.T) {
	g := nativetest.Start(1, kv.Limits{})
	defer g.Close()
	_, port, _ := net.SplitHostPort(g.Endpoints()[0])
	paused, err := net.Listen("tcp", "127.0.0.2:"+port)
	if err != nil {
		t.Skip(err)
	}
	defer paused.Close()
	get := func(name string, timeout time.Duration) error {
		c, err := client.New(client.Config{Endpoints: []string{name + ":" + port}, Timeout: timeout, NoEnvironment: true})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		_, err = c.Get(t.Context(), "k")
		return err
	}
	if err := get("well.test.", time.Minute); err != nil {
		t.Fatal(err)
	}
	// A connection is given up for dead only after 10 s.
	if err := get("paused.test.", 9*time.Second); err != nil {
		t.Fatal(err)
	}
}
