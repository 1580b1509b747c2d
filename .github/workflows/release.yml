# A tag such as v0.1.0 makes a draft release. CONTRIBUTING.md lists the steps around it.
name: release

on:
  push:
    tags: ["v*"]

permissions:
  contents: read

jobs:
  test:
    uses: ./.github/workflows/test.yml

  # `make test` skips this check if it cannot fetch the advisories.
  advisories:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - run: make advisories

  build:
    strategy:
      matrix:
        include:
          - {runner: ubuntu-24.04, parts: archive deb image clients deploy}
          - {runner: ubuntu-24.04-arm, parts: archive deb image}
    runs-on: ${{ matrix.runner }}
    timeout-minutes: 120
    # The binary needs a C library as new as the one that it was linked against, so it is built on Debian 12.
    # Making the image's base needs the privilege to mount file systems.
    container:
      image: rust:1-bookworm
      options: --privileged
    steps:
      - uses: actions/checkout@v4
      - run: git config --global --add safe.directory "$GITHUB_WORKSPACE"
      - run: scripts/dist/versions.sh "$GITHUB_REF_NAME"
      - uses: actions/setup-node@v4
        with: {node-version: 22}
      - run: make dist PARTS="${{ matrix.parts }}"
      - uses: actions/upload-artifact@v4
        with:
          name: ${{ matrix.runner }}
          path: target/dist/liana*
          if-no-files-found: error

  release:
    needs: [test, advisories, build]
    runs-on: ubuntu-24.04
    permissions:
      contents: write
    steps:
      - uses: actions/download-artifact@v4
        with: {merge-multiple: true}
      - run: sha256sum liana* >SHA256SUMS
      - run: gh release create "$GITHUB_REF_NAME" --repo "$GITHUB_REPOSITORY" --draft --verify-tag --generate-notes liana* SHA256SUMS
        env:
          GH_TOKEN: ${{ github.token }}
