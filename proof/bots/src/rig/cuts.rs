//! Dropping what this machine's server sends to some others.
//!
//! Their packets are routed into a tunnel, which carries only bots'. Such routes vanish with the
//! device, so a machine is never left cut off, however this process ends.

use std::{
    io::Write,
    net::Ipv4Addr,
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};

use super::{Class, PEER_PORT};

const TABLE: u32 = PEER_PORT as u32;

/// The rules that have the servers' packets for each other looked up in a table of their own.
pub struct Cuts {
    own_address: Ipv4Addr,
    cut_from: Vec<Ipv4Addr>,
}

impl Cuts {
    pub fn prepare(own_address: Ipv4Addr) -> Result<Self> {
        // A process that was killed has left its own.
        _ = ip(rules("delete"));
        ip(rules("add"))?;
        Ok(Self { own_address, cut_from: Vec::new() })
    }

    /// From now on, nothing gets to the servers on exactly these machines.
    pub fn set(&mut self, machines: Vec<Ipv4Addr>) -> Result<()> {
        let (device, source) = (Class::Services.device(), self.own_address);
        let route =
            |verb, to| format!("route {verb} {to} dev {device} src {source} table {TABLE}\n");
        let healed = self.cut_from.iter().filter(|it| !machines.contains(it));
        let cut = machines.iter().filter(|it| !self.cut_from.contains(it));
        ip(healed.map(|it| route("delete", it)).chain(cut.map(|it| route("add", it))).collect())?;
        self.cut_from = machines;
        Ok(())
    }
}

impl Drop for Cuts {
    fn drop(&mut self) {
        _ = ip(rules("delete"));
    }
}

fn rules(verb: &str) -> String {
    ["sport", "dport"]
        .map(|end| format!("rule {verb} ipproto tcp {end} {PEER_PORT} table {TABLE}\n"))
        .concat()
}

fn ip(commands: String) -> Result<()> {
    let mut command = Command::new("ip");
    command.args(["-batch", "-"]).stdin(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().context("a cut needs the program `ip`, from iproute2")?;
    let written = child.stdin.take().expect("it is piped").write_all(commands.as_bytes());
    let output = child.wait_with_output()?;
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`ip` can't change the routes for a cut: {}", said.trim());
    Ok(written?)
}
