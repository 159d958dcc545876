package security

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/keelhaul/keelhaul/client"
)

// keelhaul runs the program, and returns all that it printed.
func keelhaul(args ...string) (string, error) {
	output, err := exec.Command(*binary, args...).CombinedOutput()
	return string(output), err
}

func (g *group) cert(args ...string) string {
	g.t.Helper()
	output, err := keelhaul(append([]string{"cert", "--dir", g.Dir()}, args...)...)
	if err != nil {
		g.t.Fatal(args, output)
	}
	return output
}

// An identity reaches the group in each of the ways that there are.
type identity struct {
	*group
	files []string // the authority's certificate, its own, and its key
	tls   *tls.Config
	etcd  *clientv3.Client
	own   *client.Client
}

func (g *group) issue(name string, rights ...string) *identity {
	g.cert(append([]string{"issue", name}, rights...)...)
	return g.identity(name)
}

func (g *group) identity(name string) *identity {
	keys := filepath.Join(g.Dir(), "keys", name)
	return g.identityIn(filepath.Join(keys, "ca.crt"), filepath.Join(keys, "client.crt"), filepath.Join(keys, "client.key"))
}

func (g *group) identityIn(files ...string) *identity {
	id := &identity{group: g, files: files}
	// Only our own client reads the files again, so the others keep this certificate.
	renewing := must(client.LoadTLS(id.files[0], id.files[1], id.files[2]))
	id.tls = &tls.Config{RootCAs: renewing.RootCAs, Certificates: []tls.Certificate{*must(renewing.GetClientCertificate(nil))}}
	id.etcd = must(clientv3.New(clientv3.Config{Endpoints: g.Endpoints(), TLS: id.tls, Logger: zap.NewNop()}))
	id.own = must(client.New(client.Config{Endpoints: g.Endpoints(), TLS: renewing, Timeout: patience}))
	g.t.Cleanup(func() {
		id.etcd.Close()
		id.own.Close()
	})
	return id
}

func (g *group) dial(seat int, security *tls.Config) *grpc.ClientConn {
	conn := must(grpc.NewClient(g.Endpoints()[seat], grpc.WithTransportCredentials(credentials.NewTLS(security))))
	g.t.Cleanup(func() { conn.Close() })
	return conn
}

// post gives the first line of the gateway's answer as an error, whatever it says.
func (id *identity) post(ctx context.Context, path, body string) error {
	response, err := id.open(ctx, path, body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	line := make([]byte, 4096)
	n, _ := io.ReadAtLeast(response.Body, line, 1)
	return errors.New(string(bytes.TrimSpace(line[:n])))
}

func (id *identity) open(ctx context.Context, path, body string) (*http.Response, error) {
	web := &http.Transport{TLSClientConfig: id.tls, DisableKeepAlives: true}
	return web.RoundTrip(must(http.NewRequestWithContext(ctx, http.MethodPost, "https://"+id.Endpoints()[4]+path, strings.NewReader(body))))
}

// command gives what the command line printed as an error, if it failed.
func (id *identity) command(args ...string) error { return errorOf(id.output(args...)) }

func (id *identity) output(args ...string) (string, error) {
	flags := []string{"--endpoints", strings.Join(id.Endpoints(), ","), "--cacert", id.files[0], "--cert", id.files[1], "--key", id.files[2]}
	output, err := keelhaul(append(args, flags...)...)
	if err != nil {
		return "", errors.New(output)
	}
	return output, nil
}

func errorOf[T any](_ T, err error) error { return err }

func says(err error, words string) error {
	if err == nil {
		return errors.New("it was not refused")
	} else if !strings.Contains(err.Error(), words) {
		return errors.New("it should say \"" + words + "\", but says: " + err.Error())
	}
	return nil
}

func refused(t *testing.T, words string, attempts map[string]error) {
	t.Helper()
	for name, err := range attempts {
		if err := says(err, words); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
