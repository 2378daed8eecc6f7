version: "2"

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bidichk
    - bodyclose
    - copyloopvar
    - durationcheck
    - errname
    - errorlint
    - gocheckcompilerdirectives
    - gocyclo
    - lll
    - makezero
    - misspell
    - nilnesserr
    - nolintlint
    - reassign
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    errcheck:
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    gocyclo:
      min-complexity: 30
    lll:
      line-length: 180 # Aim for 120.
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    rules:
      # Close and Sync on a write path must be checked; a deferred call is clean-up.
      - linters: [errcheck]
        source: '^\s*defer '
      # Tests have tables, literal inputs and the source text of mutations.
      - linters: [gocyclo, lll]
        path: '_test\.go$'

formatters:
  enable:
    - gofmt
    - goimports

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
