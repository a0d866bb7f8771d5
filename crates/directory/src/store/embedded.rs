//! A store in one process and one file.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use parking_lot::{Condvar, Mutex};
use serde::{Deserialize, Serialize};

use super::{
    Commit, Entry, FORMER, Revision, Store, WAIT, alarm::Alarm, last_reports::LastReports,
};
use crate::{Error, directory::REPORTS, document::STORE_FORMAT, folder};

pub(crate) struct Embedded {
    path: PathBuf,
    table: Mutex<Table>,
    saved: Condvar,
    last_reports: LastReports,
    alarm: Alarm,
}

struct Table {
    entries: BTreeMap<String, Entry>,
    durable: Durable,
    last: Revision,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Durable {
    /// Each start has a range of revisions to itself, so that no old guard can hold by chance.
    starts: u64,
    values: BTreeMap<String, String>,
}

impl Embedded {
    pub fn open(folder: &Path) -> Result<Self, Error> {
        let path = folder.join("directory.json");
        let (mut durable, format) =
            folder::load(&path)?.unwrap_or((Durable::default(), STORE_FORMAT));
        durable.starts += 1;
        // Until the ledger is converted, the release that wrote it must be able to take over again.
        folder::save_in(format, &path, &durable)?;

        let last = Revision(durable.starts << 40);
        let entry = |(key, value): (String, _)| (key.clone(), Entry { key, value, revision: last });
        let (last_reports, former) = LastReports::open(folder);
        let former = former.into_iter().map(|(key, value)| (format!("{FORMER}{key}"), value));
        let entries = durable.values.clone().into_iter().chain(former).map(entry).collect();
        let table = Mutex::new(Table { entries, durable, last });
        Ok(Self { path, table, saved: Condvar::new(), last_reports, alarm: Alarm::new(folder) })
    }

    fn reports(&self) -> BTreeMap<String, String> {
        let report = |entry: &Entry| {
            let key = entry.key.strip_prefix(FORMER).unwrap_or(&entry.key);
            key.starts_with(REPORTS).then(|| (key.to_owned(), entry.value.clone()))
        };
        self.table.lock().entries.values().filter_map(report).collect()
    }
}

impl Table {
    fn revision(&self, key: &str) -> Revision {
        self.entries.get(key).map_or(Revision::ABSENT, |entry| entry.revision)
    }
}

impl Store for Embedded {
    fn read(&self, prefix: &str) -> Result<Vec<Entry>, Error> {
        let table = self.table.lock();
        let from_prefix = table.entries.range(prefix.to_owned()..).map(|(_, entry)| entry);
        Ok(from_prefix.take_while(|entry| entry.key.starts_with(prefix)).cloned().collect())
    }

    fn commit(&self, commit: Commit) -> Result<Option<Revision>, Error> {
        let Commit { guards, key, value, is_durable } = commit;
        self.alarm.check()?;
        let mut table = self.table.lock();
        if guards.iter().any(|(key, revision)| table.revision(key) != *revision) {
            return Ok(None);
        }
        if is_durable {
            let mut durable = table.durable.clone();
            durable.values.remove(&key);
            durable.values.extend(value.clone().map(|value| (key.clone(), value)));
            self.alarm.save(&self.path, &durable)?;
            table.durable = durable;
            self.saved.notify_all();
        }
        table.last.0 += 1;
        let revision = table.last;
        table.entries.remove(&format!("{FORMER}{key}"));
        match value {
            Some(value) => table.entries.insert(key.clone(), Entry { key, value, revision }),
            None => table.entries.remove(&key),
        };
        drop(table);
        self.last_reports.save_if_due(&self.alarm, || self.reports());
        Ok(Some(revision))
    }

    fn wait(&self, key: &str, seen: Revision) -> Result<bool, Error> {
        let mut table = self.table.lock();
        self.saved.wait_while_for(&mut table, |table| table.revision(key) == seen, WAIT);
        Ok(table.revision(key) != seen)
    }
}
