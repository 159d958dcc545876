package cli

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
)

type importFlags struct {
	from                    []string
	cacert, cert, key, user string
	allowed                 consent
}

func importCommand() *cobra.Command {
	var f importFlags
	command := patient(connected(&cobra.Command{
		Use:   "import --from ETCD",
		Short: "Copy every key and lease from a running etcd",
		Long: `Copy a running etcd's keys as of one revision, and its leases, to a file in $TMPDIR,
and restore that. Keys keep their revisions and leases their ids, and the new epoch
and index are above etcd's term and revision. etcd is only read. What is written to
it after that revision is not copied, so stop its writers first.`,
		Example: `  keelhaul import --from old1:2379,old2:2379
  keelhaul import --from old1:2379 --from-cacert etcd-ca.crt --from-user root:PASSWORD`,
		Args: cobra.NoArgs,
	}, f.run))
	flags := command.Flags()
	flags.StringSliceVar(&f.from, "from", nil, "etcd's client addresses")
	flags.StringVar(&f.cacert, "from-cacert", "", "use TLS to etcd, and trust this authority's certificate")
	flags.StringVar(&f.cert, "from-cert", "", "the certificate to show etcd")
	flags.StringVar(&f.key, "from-key", "", "its private key")
	flags.StringVar(&f.user, "from-user", "", "NAME:PASSWORD, if etcd wants them ($ETCDCTL_USER)")
	f.allowed.addFlags(command)
	cobra.CheckErr(command.MarkFlagRequired("from"))
	return command
}

func (f *importFlags) connect(r *run) (_ *clientv3.Client, err error) {
	config := clientv3.Config{Endpoints: f.from, DialTimeout: r.timeout, Context: r.ctx, Logger: zap.NewNop()}
	config.DialOptions = []grpc.DialOption{grpc.WithNoProxy()}
	config.Username, config.Password, _ = strings.Cut(cmp.Or(f.user, os.Getenv("ETCDCTL_USER")), ":")
	if f.cacert != "" || f.cert != "" || f.key != "" {
		if config.TLS, err = client.LoadTLS(f.cacert, f.cert, f.key); err != nil {
			return nil, err
		}
		config.TLS.MinVersion = tls.VersionTLS12
	}
	return clientv3.New(config)
}

func (f *importFlags) run(r *run) error {
	fromEtcd := func(err error) error {
		return fmt.Errorf("reading etcd at %s: %w\nNothing was changed", strings.Join(f.from, ","), err)
	}
	connection, err := f.connect(r)
	if err != nil {
		return fromEtcd(err)
	}
	defer connection.Close()
	etcd := backup.Etcd{Client: connection, Timeout: r.timeout}
	summary, err := etcd.Count(r.ctx)
	if err != nil {
		return fromEtcd(err)
	}
	allowed := f.allowed
	allowed.group = unnamed // --from has said whose keys these are
	if err := r.takes(summary, allowed); err != nil {
		return err
	}

	// All is read before anything is replaced, since etcd may compact meanwhile.
	file, err := scratchFile()
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := backup.Write(file, r.withBar("reading", summary.Keys, etcd.Take(r.ctx, summary))); err != nil {
		return fromEtcd(err)
	}
	verified, err := backup.Verify(fromStart(file))
	if err != nil {
		if large, ok := errors.AsType[*backup.TooLargeError](err); ok {
			err = fmt.Errorf("%w; split it or delete it in etcd", large) // Nothing is damaged.
		}
		return fromEtcd(err)
	}
	if err := r.restore(backup.Read(fromStart(file)), verified, allowed); err != nil {
		return err
	}
	if now, err := etcd.Count(r.ctx); err == nil && now.Index > summary.Index {
		r.warn("etcd has gone on from revision %d to %d, and those writes were not copied", summary.Index, now.Index)
	}
	return nil
}
