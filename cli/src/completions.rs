//! `liana completions`: prints a shell's completion script.

use clap_complete::Shell;

#[derive(clap::Args)]
pub struct Args {
    /// The shell that will load the script
    shell: Shell,
}

pub fn run(args: Args, mut program: clap::Command) -> anyhow::Result<()> {
    // The generator panics if it cannot write, whereas `print!` ends the program quietly on a closed pipe.
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut program, "liana", &mut script);
    print!("{}", String::from_utf8(script)?);
    Ok(())
}
