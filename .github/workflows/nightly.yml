# The checks that take too long for every push. Each has a runner to itself.
name: nightly

on:
  schedule:
    - cron: "17 2 * * *"
  workflow_dispatch:

permissions:
  contents: read

jobs:
  check:
    strategy:
      fail-fast: false
      matrix:
        task:
          - advisories
          - seeds
          - planted-defects
          - model-check
          - fuzz
          - disk-trials
          - upgrade-trial
          - test-backup
          - test-cluster-clients
          - promises
          - defects DEFECTS="--part 1 3"
          - defects DEFECTS="--part 2 3"
          - defects DEFECTS="--part 3 3"
    runs-on: ubuntu-latest
    timeout-minutes: 360
    steps:
      # The upgrades begin with a build of an earlier commit.
      - uses: actions/checkout@v4
        with: {fetch-depth: 0}
      - run: rustup toolchain install stable --profile minimal
      - uses: Swatinem/rust-cache@v2
      # Network namespaces and mounts need root.
      - run: sudo -E env PATH="$PATH" HOME="$HOME" make ${{ matrix.task }}
      - if: failure()
        run: sudo sh -c 'tar -czf /tmp/logs.tar.gz --ignore-failed-read /tmp/liana-check-* /tmp/liana-defects-*'
      - if: failure()
        uses: actions/upload-artifact@v4
        with:
          name: logs-${{ strategy.job-index }}
          path: /tmp/logs.tar.gz
