version: "2"

run:
  build-tags: [clients, controllers]

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck and unused
  enable:
    - bidichk
    - copyloopvar
    - depguard
    - errorlint
    - gocheckcompilerdirectives
    - gocritic
    - makezero
    - misspell
    - nilnesserr
    - nolintlint
    - reassign
    - unconvert
    - unparam
    - usestdlibvars
    - wastedassign
  settings:
    staticcheck:
      dot-import-whitelist:
        - github.com/keelhaul/keelhaul/internal/consensus/protocol # in package consensus
        - github.com/keelhaul/keelhaul/internal/kv/kvapi # in package kv
      checks: [all, -QF*] # the quick fixes are matters of taste
    gocritic:
      disabled-checks: [appendAssign] # buffers are reused that way on purpose
    errorlint:
      # An error and one that wraps it often mean different things here: io.EOF from
      # a client is not io.EOF from a peer.
      comparison: false
      asserts: false
    govet:
      enable: [nilness, unusedwrite, deepequalerrors, sortslice]
    nolintlint:
      require-explanation: true
      require-specific: true
    depguard:
      rules:
        simulated:
          files: ["**/internal/{consensus,consensus/protocol,kv,kv/kvapi,replica,replica/pace}/*.go", "**/internal/storage/{checkpoint,checkpoint/blobs,checkpoint/slotmap,merkle,wal}/*.go", "!$test"]
          deny:
            - { pkg: os$, desc: the simulator runs this code; use internal/storage/disk }
            - { pkg: net, desc: the simulator runs this code; return a message to be sent }
            - { pkg: crypto/rand, desc: one seed must give one run }
            - { pkg: go.etcd.io, desc: etcd's types stay at the edge }
        storeless:
          files: ["**/internal/frontend/**", "**/internal/kv/*/*.go", "!**/{backendtest,nativetest}/*", "!$test"]
          deny:
            - { pkg: github.com/keelhaul/keelhaul/internal/kv$, desc: a front end needs no store; use kv/kvapi }
            - { pkg: github.com/keelhaul/keelhaul/internal/storage/merkle, desc: a front end needs no store }
        shipped:
          files: ["**/cmd/keelhaul/**", "**/client/**", "**/internal/**", "!**/internal/lab/**", "!$test"]
          deny:
            - { pkg: github.com/keelhaul/keelhaul/internal/lab, desc: the server carries no way to corrupt itself }
  exclusions:
    # Close, Fprint and the like. Whatever must be durable is synced, and that error is checked.
    presets: [std-error-handling]
    rules:
      - { path: _test\.go, linters: [errcheck, unparam] }
      - { path: internal/cli/bench/rawgrpc/, linters: [errcheck], text: "framer|encoder|ForeachSetting" } # they write to memory

formatters:
  enable: [gofmt]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
