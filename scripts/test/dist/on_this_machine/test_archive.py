from harness import DIST, ROOT, VERSION, run, run_failing


def test_the_checksums_cover_every_file():
    checked = run("sha256sum --check SHA256SUMS", cwd=DIST)
    assert checked.count(": OK") == len(list(DIST.iterdir())) - 1


def test_the_program_runs_and_comes_with_its_licences(prefix):
    assert run(f"{prefix}/bin/liana --version").startswith(f"liana {VERSION}")
    licences = (prefix / "share/doc/liana-server/THIRD-PARTY-LICENSES").read_text()
    assert "librocksdb-sys" in licences and "The LevelDB Authors" in licences


def test_bash_completes_a_flag(prefix):
    script = prefix / "share/bash-completion/completions/liana"
    complete = 'COMP_WORDS=(liana serve --bi) COMP_CWORD=2; _liana liana --bi serve; echo "${COMPREPLY[@]}"'
    assert run(f"source {script}; {complete}") == "--bind\n"


def test_fish_completes_a_command(prefix):
    script = prefix / "share/fish/vendor_completions.d/liana.fish"
    assert run(f"""fish -c 'source {script}; complete -C "liana boot"'""").startswith("bootstrap")


def test_zsh_finds_and_parses_its_script(prefix):
    folder = prefix / "share/zsh/site-functions"
    load = f"fpath+=({folder}); autoload compinit; compinit -Du; autoload +X $_comps[liana]; which _liana"
    assert "--bind" in run(f"zsh -fc '{load}'")


def test_the_workflows_are_valid():
    run("actionlint .github/workflows/*.yml", cwd=ROOT)


def test_a_tag_must_name_the_version():
    run(f"scripts/dist/versions.sh v{VERSION}", cwd=ROOT)
    assert "the tag is v99.0.0" in run_failing("scripts/dist/versions.sh v99.0.0", cwd=ROOT)
