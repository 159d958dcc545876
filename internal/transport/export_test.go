package transport

import "crypto/tls"

func (c Config) DialTLS(to int, lane Lane) *tls.Config { return c.dialTLS(to, lane) }
