version: "2"
run:
  tests: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - gocognit
    - intrange
    - misspell
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
  settings:
    # Imports point only downward in the list of layers in docs/internals/architecture.md.
    depguard:
      rules:
        control:
          list-mode: lax
          files: ["**/internal/control/**", "!$test", "!**/*test/*.go"]
          deny: [{pkg: github.com/betterfield}]
          allow:
            - github.com/betterfield/freshpath/internal/control
            - github.com/betterfield/freshpath$
            - github.com/betterfield/freshpath/internal/frontend
            - github.com/betterfield/freshpath/internal/role
            - github.com/betterfield/freshpath/internal/write
            - github.com/betterfield/freshpath/internal/replication
            - github.com/betterfield/freshpath/internal/store
            - github.com/betterfield/freshpath/internal/environment
            - github.com/betterfield/freshpath/internal/config
            - github.com/betterfield/freshpath/internal/viewlang
            - github.com/betterfield/freshpath/internal/security
            - github.com/betterfield/freshpath/internal/client
            - github.com/betterfield/freshpath/internal/rowcache
            - github.com/betterfield/freshpath/internal/stream
            - github.com/betterfield/freshpath/internal/transport
            - github.com/betterfield/freshpath/internal/protocol
        frontend:
          list-mode: lax
          files: ["**/internal/frontend/**", "!$test", "!**/*test/*.go"]
          deny: [{pkg: github.com/betterfield}]
          allow:
            - github.com/betterfield/freshpath/internal/frontend
            - github.com/betterfield/freshpath/internal/role
            - github.com/betterfield/freshpath/internal/write
            - github.com/betterfield/freshpath/internal/replication
            - github.com/betterfield/freshpath/internal/store
            - github.com/betterfield/freshpath/internal/environment
            - github.com/betterfield/freshpath/internal/config
            - github.com/betterfield/freshpath/internal/viewlang
            - github.com/betterfield/freshpath/internal/security
            - github.com/betterfield/freshpath/internal/client
            - github.com/betterfield/freshpath/internal/rowcache
            - github.com/betterfield/freshpath/internal/stream
            - github.com/betterfield/freshpath/internal/transport
            - github.com/betterfield/freshpath/internal/protocol
        source:
          list-mode: lax
          files: ["**/internal/role/source/**", "!$test", "!**/*test/*.go"]
          deny: [{pkg: github.com/betterfield}]
          allow:
            - github.com/betterfield/freshpath/internal/role/source
            - github.com/betterfield/freshpath/internal/write
            - github.com/betterfield/freshpath/internal/replication
            - github.com/betterfield/freshpath/internal/store
            - github.com/betterfield/freshpath/internal/environment
            - github.com/betterfield/freshpath/internal/config
            - github.com/betterfield/freshpath/internal/viewlang
            - github.com/betterfield/freshpath/internal/security
            - github.com/betterfield/freshpath/internal/client
            - github.com/betterfield/freshpath/internal/rowcache
            - github.com/betterfield/freshpath/internal/stream
            - github.com/betterfield/freshpath/internal/transport
            - github.com/betterfield/freshpath/internal/protocol
        gateway:
          list-mode: lax
          files: ["**/internal/role/gateway/**", "!$test", "!**/*test/*.go"]
          deny: [{pkg: github.com/betterfield}]
          allow:
            - github.com/betterfield/freshpath/internal/role/gateway
            - github.com/betterfield/freshpath/internal/write
            - github.com/betterfield/freshpath/internal/replication
            - github.com/betterfield/freshpath/internal/store
            - github.com/betterfield/freshpath/internal/environment
            - github.com/betterfield/freshpath/internal/config
            - github.com/betterfield/freshpath/internal/viewlang
            - github.com/betterfield/freshpath/internal/security
            - github.com/betterfield/freshpath/internal/client
            - github.com/betterfield/freshpath/internal/rowcache
            - github.com/betterfield/freshpath/internal/stream
            - github.com/betterfield/freshpath/internal/transport
            - github.com/betterfield/freshpath/internal/protocol
        replica:
          list-mode: lax
          files: ["**/internal/role/replica/**", "!$test", "!**/*test/*.go"]
          deny: [{pkg: github.com/betterfield}]
          allow:
            - github.com/betterfield/freshpath/internal/role/replica
            - github.com/betterfield/freshpath/internal/write
            - github.com/betterfield/freshpath/internal/replication
            - github.com/betterfield/freshpath/internal/store
            - github.com/betterfield/freshpath/internal/environment
            - github.com/betterfield/freshpath/internal/config
            - github.com/betterfield/freshpath/internal/viewlang
            - github.com/betterfield/freshpath/internal/security
            - github.com/betterfield/freshpath/internal/client
            - github.com/betterfield/freshpath/internal/rowcache
            - github.com/betterfield/freshpath/internal/stream
            - github.com/betterfield/freshpath/internal/transport
            - github.com/betterfield/freshpath/internal/protocol
        view:
          list-mode: lax
          files: ["**/internal/role/view/**", "!$test", "!**/*test/*.go"]
          deny: [{pkg: github.com/betterfield}]
          allow:
            - github.com/betterfield/freshpath/internal/role/view
            - github.com/betterfield/freshpath/internal/write
            - github.com/betterfield/freshpath/internal/replication
            - github.com/betterfield/freshpath/internal/store
            - github.com/betterfield/freshpath/internal/environment
            - github.com/betterfield/freshpath/internal/config
            - github.com/betterfield/freshpath/internal/viewlang
            - github.com/betterfield/freshpath/internal/security
            - github.com/betterfield/freshpath/internal/client
            - github.com/betterfield/freshpath/internal/rowcache
            - github.com/betterfield/freshpath/internal/stream
            - github.com/betterfield/freshpath/internal/transport
            - github.com/betterfield/freshpath/internal/protocol
        cache:
          list-mode: lax
          files: ["**/internal/role/cache/**", "!$test", "!**/*test/*.go"]
          deny: [{pkg: github.com/betterfield}]
          allow:
            - github.com/betterfield/freshpath/internal/role/cache
            - github.com/betterfield/freshpath/internal/write
            - github.com/betterfield/freshpath/internal/replication
            - github.com/betterfield/freshpath/internal/store
            - github.com/betterfield/freshpath/internal/environment
            - github.com/betterfield/freshpath/internal/config
            - github.com/betterfield/freshpath/internal/viewlang
            - github.com/betterfield/freshpath/internal/security
            - github.com/betterfield/freshpath/internal/client
            - github.com/betterfield/freshpath/internal/rowcache
            - github.com/betterfield/freshpath/internal/stream
            - github.com/betterfield/freshpath/internal/transport
            - github.com/betterfield/freshpath/internal/protocol
        write:
          list-mode: lax
          files: ["**/internal/write/**", "!$test", "!**/*test/*.go"]
          deny: [{pkg: github.com/betterfield}]
          allow:
            - github.com/betterfield/freshpath/internal/write
            - github.com/betterfield/freshpath/internal/replication
            - github.com/betterfield/freshpath/internal/store
            - github.com/betterfield/freshpath/internal/environment
            - github.com/betterfield/freshpath/internal/config
            - github.com/betterfield/freshpath/internal/viewlang
            - github.com/betterfield/freshpath/internal/security
            - github.com/betterfield/freshpath/internal/client
            - github.com/betterfield/freshpath/internal/rowcache
            - github.com/betterfield/freshpath/internal/stream
            - github.com/betterfield/freshpath/internal/transport
            - github.com/betterfield/freshpath/internal/protocol
        replication:
          list-mode: lax
          files: ["**/internal/replication/**", "!$test", "!**/*test/*.go"]
          deny: [{pkg: github.com/betterfield}]
          allow:
            - github.com/betterfield/freshpath/internal/replication
            - github.com/betterfield/freshpath/internal/store
            - github.com/betterfield/freshpath/internal/environment
            - github.com/betterfield/freshpath/internal/config
            - github.com/betterfield/freshpath/internal/viewlang
            - github.com/betterfield/freshpath/internal/security
            - github.com/betterfield/freshpath/internal/client
            - github.com/betterfield/freshpath/internal/rowcache
            - github.com/betterfield/freshpath/internal/stream
            - github.com/betterfield/freshpath/internal/transport
            - github.com/betterfield/freshpath/internal/protocol
        store:
          list-mode: lax
          files: ["**/internal/store/**", "!$test", "!**/*test/*.go"]
          deny: [{pkg: github.com/betterfield}]
          allow:
            - github.com/betterfield/freshpath/internal/store
            - github.com/betterfield/freshpath/internal/environment
            - github.com/betterfield/freshpath/internal/config
            - github.com/betterfield/freshpath/internal/viewlang
            - github.com/betterfield/freshpath/internal/security
            - github.com/betterfield/freshpath/internal/client
            - github.com/betterfield/freshpath/internal/rowcache
            - github.com/betterfield/freshpath/internal/stream
            - github.com/betterfield/freshpath/internal/transport
            - github.com/betterfield/freshpath/internal/protocol
        config:
          list-mode: lax
          files: ["**/internal/environment/**", "**/internal/config/**", "**/internal/viewlang/**", "**/internal/security/**", "!$test", "!**/*test/*.go"]
          deny: [{pkg: github.com/betterfield}]
          allow:
            - github.com/betterfield/freshpath/internal/environment
            - github.com/betterfield/freshpath/internal/config
            - github.com/betterfield/freshpath/internal/viewlang
            - github.com/betterfield/freshpath/internal/security
            - github.com/betterfield/freshpath/internal/client
            - github.com/betterfield/freshpath/internal/rowcache
            - github.com/betterfield/freshpath/internal/stream
            - github.com/betterfield/freshpath/internal/transport
            - github.com/betterfield/freshpath/internal/protocol
        api:
          list-mode: lax
          files: ["${config-path}/*.go", "!$test", "!**/*test/*.go"]
          deny: [{pkg: github.com/betterfield}]
          allow:
            - github.com/betterfield/freshpath/internal/client
            - github.com/betterfield/freshpath/internal/rowcache
            - github.com/betterfield/freshpath/internal/stream
            - github.com/betterfield/freshpath/internal/transport
            - github.com/betterfield/freshpath/internal/protocol
        client:
          list-mode: lax
          files: ["**/internal/client/**", "!$test", "!**/*test/*.go"]
          deny: [{pkg: github.com/betterfield}]
          allow:
            - github.com/betterfield/freshpath/internal/client
            - github.com/betterfield/freshpath/internal/rowcache
            - github.com/betterfield/freshpath/internal/stream
            - github.com/betterfield/freshpath/internal/transport
            - github.com/betterfield/freshpath/internal/protocol
        rowcache:
          list-mode: lax
          files: ["**/internal/rowcache/**", "**/internal/stream/**", "!$test", "!**/*test/*.go"]
          deny: [{pkg: github.com/betterfield}, {pkg: github.com/cockroachdb}, {pkg: github.com/prometheus}]
          allow:
            - github.com/betterfield/freshpath/internal/rowcache
            - github.com/betterfield/freshpath/internal/stream
            - github.com/betterfield/freshpath/internal/transport
            - github.com/betterfield/freshpath/internal/protocol
        transport:
          list-mode: lax
          files: ["**/internal/transport/**", "!$test", "!**/*test/*.go"]
          deny: [{pkg: github.com/betterfield}]
          allow:
            - github.com/betterfield/freshpath/internal/transport
            - github.com/betterfield/freshpath/internal/protocol
        protocol:
          list-mode: lax
          files: ["**/internal/protocol/**", "!$test", "!**/*test/*.go"]
          deny: [{pkg: github.com/betterfield}]
          allow:
            - github.com/betterfield/freshpath/internal/protocol
    gocognit:
      min-complexity: 35
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    rules:
      - path: _test\.go
        linters: [gocognit, unparam]
formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes: [github.com/betterfield/freshpath]
