//! What an operator does to a healthy cluster. These steps are no faults, and excuse nothing.

use std::collections::VecDeque;

use anyhow::Result;
use meridian_launcher::LocalCluster;

/// One part of an operation. The next waits until it is done.
#[derive(Clone, Debug)]
enum Chore {
    Add,
    Drain(Vec<usize>),
    AwaitDrained(Vec<usize>),
    Terminate(usize),
    AwaitExit(usize),
    Start(usize),
    AwaitReady,
}

/// Carries operations out in order, and never blocks.
#[derive(Default)]
pub struct Operator {
    chores: VecDeque<Chore>,
}

impl Operator {
    /// Starts new servers, all at once.
    pub fn join(&mut self, count: usize) {
        self.chores.extend(std::iter::repeat_n(Chore::Add, count).chain([Chore::AwaitReady]));
    }

    /// Sends each SIGTERM, and starts it again, and goes on to the next once it is ready.
    pub fn restart(&mut self, servers: &[usize]) {
        for &it in servers {
            let (stop, wait) = (Chore::Terminate(it), Chore::AwaitExit(it));
            self.chores.extend([stop, wait, Chore::Start(it), Chore::AwaitReady]);
        }
    }

    /// Drains them all at once, and then stops them for good.
    pub fn retire(&mut self, servers: &[usize]) {
        self.chores.extend([Chore::Drain(servers.into()), Chore::AwaitDrained(servers.into())]);
        self.chores.extend(servers.iter().map(|&server| Chore::Terminate(server)));
        self.chores.extend(servers.iter().map(|&server| Chore::AwaitExit(server)));
    }

    /// What is being done, if anything is.
    pub fn unfinished(&self) -> Option<String> {
        self.chores.front().map(|chore| format!("{chore:?}"))
    }

    /// Goes as far as it can without waiting.
    pub fn work(&mut self, cluster: &mut LocalCluster) -> Result<()> {
        while let Some(chore) = self.chores.front()
            && attempt(chore, cluster)?
        {
            tracing::debug!(?chore, "done");
            self.chores.pop_front();
        }
        Ok(())
    }
}

fn attempt(chore: &Chore, cluster: &mut LocalCluster) -> Result<bool> {
    match chore {
        Chore::Add => {
            let like_the_first = cluster.plan_mut(0).clone();
            cluster.add(like_the_first)?;
        }
        Chore::Drain(servers) => cluster.drain(servers)?,
        Chore::Terminate(server) => cluster.terminate(*server),
        Chore::Start(server) => cluster.restart(*server)?,
        Chore::AwaitDrained(servers) => return Ok(cluster.is_drained(servers)),
        Chore::AwaitExit(server) => return Ok(cluster.pids()[*server].is_none()),
        Chore::AwaitReady => return Ok(cluster.is_ready()),
    }
    Ok(true)
}
