# The Debian package. ../build gathers these files in one folder, and sets the variables.
name: keelhaul
version: ${VERSION}
version_schema: none
arch: ${ARCH}
section: database
priority: optional
maintainer: Keelhaul maintainers <maintainers@keelhaul.example>
description: |
  replicated coordination service that heals itself
  Keelhaul keeps leases, setpoints and counters on a group of replicas, speaks
  etcd's v3 API, and recovers by itself from corrupted memory and disks.
  The package starts nothing: "keelhaul join" installs and starts a replica
  or a gateway.
depends: [passwd] # useradd
umask: 0o022
scripts:
  postinstall: postinst
  preremove: prerm
contents:
  - { src: keelhaul, dst: /usr/bin/keelhaul }
  - { src: keelhaul@.service, dst: /lib/systemd/system/keelhaul@.service }
  - { src: keelhaul-last-words@.service, dst: /lib/systemd/system/keelhaul-last-words@.service }
  - { src: keelhaul-gateway@.service, dst: /lib/systemd/system/keelhaul-gateway@.service }
  - { src: keelhaul-backup@.service, dst: /lib/systemd/system/keelhaul-backup@.service }
  - { src: keelhaul-backup@.timer, dst: /lib/systemd/system/keelhaul-backup@.timer }
  - { src: keelhaul-mirror@.service, dst: /lib/systemd/system/keelhaul-mirror@.service }
  - { src: alerts.yml, dst: /usr/share/keelhaul/alerts.yml }
  - { src: completion.bash, dst: /usr/share/bash-completion/completions/keelhaul }
  - { src: completion.zsh, dst: /usr/share/zsh/vendor-completions/_keelhaul }
  - { src: completion.fish, dst: /usr/share/fish/vendor_completions.d/keelhaul.fish }
  - { src: doc/*, dst: /usr/share/doc/keelhaul/ }
  - { src: changelog.gz, dst: /usr/share/doc/keelhaul/changelog.gz }
  - { src: lintian-overrides, dst: /usr/share/lintian/overrides/keelhaul }
