//! The `meridian` command. Each subcommand is one module, with its `Args` and its `run`.

// Its macros reach only the modules that follow it.
#[macro_use]
mod output;

mod allocator;
mod ban;
mod bench;
mod book;
mod bots;
mod caps;
mod certificate;
mod check;
mod check_upgrade;
mod config;
mod connection;
mod console;
mod create;
mod demo;
mod directory;
mod drain;
mod export;
mod farewell;
mod import;
mod kernel;
mod keys;
mod log_writer;
mod object;
mod progress;
mod recover;
mod reload;
mod restore_directory;
mod rig;
mod rollback;
mod salvage;
mod script;
mod security;
mod serve;
mod signals;
mod sources;
mod status;
mod switch;
mod token;
mod up;
mod version;

use std::{io::IsTerminal, process::ExitCode};

use clap::{Parser, Subcommand, ValueEnum};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_subscriber::EnvFilter;

use crate::log_writer::LogWriter;

/// Tells every user of a shared 3D world what they can see, and streams its changes.
#[derive(Parser)]
#[command(name = "meridian", version = version::TEXT.as_str())]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// How to write the log, which MERIDIAN_LOG filters.
    #[arg(
        long,
        global = true,
        env = "MERIDIAN_LOG_FORMAT",
        default_value = "text",
        display_order = 900
    )]
    log_format: LogFormat,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

#[derive(Subcommand)]
enum Command {
    /// Run a cluster on this machine with bots in it, and a town to walk around in.
    Demo(demo::Args),
    /// Run a cluster on this machine, until Ctrl-C.
    Up(up::Args),
    /// Run the embedded directory on its own.
    Directory(directory::Args),
    /// Make the keys for a cluster of several machines.
    Keys(keys::Args),
    /// Make a login token.
    Token(token::Args),
    /// Create a world on the servers that are waiting for one.
    Create(create::Args),
    /// Fill an empty directory, after a loss or for a drill, from the servers that report to it.
    RestoreDirectory(restore_directory::Args),
    /// Show the servers, their work, and whatever is wrong.
    Status(status::Args),
    /// Say what it would take to put a running cluster on this release.
    CheckUpgrade(check_upgrade::Args),
    /// Move all that some servers have to the others.
    Drain(drain::Args),
    /// Have helpers ready in a region before its crowd comes.
    Book(book::Args),
    /// Check a recorded history against the promises.
    Check(check::Args),
    /// Show one object, and where it is kept.
    Object(object::Args),
    /// Keep an account out of the world for a while, or list the bans.
    Ban(ban::Args),
    /// Write every object of a live world to a file.
    Export(export::Args),
    /// Create the objects in a file.
    Import(import::Args),
    /// Restart stopped regions whose missing servers will never return.
    Recover(recover::Args),
    /// Write the objects in the copies that `recover` set aside to a file.
    Salvage(salvage::Args),
    /// Run one server.
    Serve(Box<serve::Args>),
    /// Check a world's config file, and print it with its defaults filled in.
    Config(config::Args),
    /// Play bots against a cluster, check every promise, and measure.
    Bench(Box<bench::Args>),
    /// Play bots for a `meridian bench` on another machine.
    Bots(bots::Args),
    /// Size the machines for a `meridian bench --rig`, or be one of them.
    Rig(rig::Args),
    /// Generate or check a bot script.
    Script(script::Args),
    /// Carry links between servers for a `meridian bench`, which starts this itself.
    #[command(hide = true)]
    Proxy,
}

fn run(command: Command) -> anyhow::Result<()> {
    signals::stop_as_any_process_does()?;
    signals::survive_file_size_limit()?;
    match command {
        Command::Up(args) => up::run(args),
        Command::Directory(args) => directory::run(args),
        Command::Keys(args) => keys::run(args),
        Command::Token(args) => token::run(args),
        Command::Create(args) => create::run(args),
        Command::RestoreDirectory(args) => restore_directory::run(args),
        Command::Status(args) => status::run(args),
        Command::CheckUpgrade(args) => check_upgrade::run(args),
        Command::Drain(args) => drain::run(args),
        Command::Book(args) => book::run(args),
        Command::Check(args) => check::run(args),
        Command::Object(args) => object::run(args),
        Command::Ban(args) => ban::run(args),
        Command::Export(args) => export::run(args),
        Command::Import(args) => import::run(args),
        Command::Recover(args) => recover::run(args),
        Command::Salvage(args) => salvage::run(args),
        Command::Serve(args) => serve::run(*args),
        Command::Config(args) => config::run(args),
        Command::Demo(args) => demo::run(args),
        Command::Bench(args) => bench::run(*args),
        Command::Bots(args) => bots::run(args),
        Command::Rig(args) => rig::run(args),
        Command::Script(args) => script::run(args),
        Command::Proxy => meridian_bots::carry_links(),
    }
}

fn main() -> ExitCode {
    let Cli { command, log_format } = Cli::parse();
    let log = LogWriter::start(std::io::stderr());
    start_logging(log_format, log.clone());
    allow_many_sockets();
    let outcome = run(command).and_then(|()| output::check());
    log.finish();
    let Err(error) = outcome else { return ExitCode::SUCCESS };
    match log_format == LogFormat::Json {
        true => tracing::error!("{error:#}"),
        false => log.write_last(&format!("error: {error:#}\n")),
    }
    match error.is::<farewell::LastCopies>() {
        true => meridian_launcher::LEFT_LAST_COPIES.into(),
        false => ExitCode::FAILURE,
    }
}

/// The usual limit of 1,024 open files is far below what a server or its bots hold.
fn allow_many_sockets() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// Logs go to stderr, filtered by `MERIDIAN_LOG`, so that stdout holds only a command's answer.
fn start_logging(format: LogFormat, writer: LogWriter) {
    let filter = EnvFilter::try_from_env("MERIDIAN_LOG");
    let log = tracing_subscriber::fmt()
        .with_env_filter(filter.unwrap_or_else(|_| EnvFilter::new("warn,meridian=info")))
        .log_internal_errors(false)
        .with_writer(writer);
    match format {
        LogFormat::Text => log.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => log.json().flatten_event(true).init(),
    }
}
