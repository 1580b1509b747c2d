"""Drives the Rust client. Run `cargo build --release --workspace --example drive` first.
LIANA_DRIVE names that program if it is not in the `examples` folder beside the binary."""

from operator_tools import *
import harness


class Rust:
    def __init__(self, *ports):
        program = os.environ.get("LIANA_DRIVE", os.path.dirname(BIN) + "/examples/drive")
        seeds = ",".join(f"127.0.0.1:{port}" for port in ports)
        self.p = subprocess.Popen([program, seeds], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        harness._procs.append(self.p)
        assert self.read() == "connected"

    def send(self, *words):
        self.p.stdin.write(" ".join(map(str, words)) + "\n")

    def read(self):
        return self.p.stdout.readline().strip()

    def __call__(self, *words):
        self.send(*words)
        return self.read()
