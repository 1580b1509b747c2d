name: test

on:
  push:
    branches: [main]
  pull_request:
  workflow_call:

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: true

jobs:
  test:
    runs-on: ubuntu-latest
    timeout-minutes: 180
    steps:
      - uses: actions/checkout@v4
      - run: rustup toolchain install stable --profile minimal --component rustfmt,clippy
      # RocksDB takes most of a first build, so compiled dependencies are kept between runs.
      - uses: Swatinem/rust-cache@v2
      # Ubuntu packages Chromium only as a snap. The runner's own Chrome does as well for the tests of the web pages.
      # The tests of full disks and power cuts mount file systems, which needs root.
      - run: sudo -E env PATH="$PATH" HOME="$HOME" CHROMIUM="$(command -v google-chrome)" make test
