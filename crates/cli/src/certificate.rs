//! The operator's own certificate: reading it, and watching its end come.

use std::{
    path::PathBuf,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, ensure};
use meridian_directory::CertificateLife;
use meridian_server::ServerTls;
use meridian_world::TimeOfDay;

use crate::security::read_pem;

/// A certificate that was issued just now may be dated by a clock that is a little ahead.
const CLOCK_SLACK_S: i64 = 60;
/// Tools renew a certificate with a third of its life left. So one is overdue in its last fifth, or its last two weeks if those are shorter.
const OVERDUE_SHARE: i64 = 5;
const OVERDUE_S: i64 = 14 * 24 * 3600;
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// `--tls-cert` and `--tls-key`.
#[derive(Clone)]
pub struct Files {
    pub chain: PathBuf,
    pub key: PathBuf,
}

/// What they held at one time.
pub struct Issued {
    pub tls: ServerTls,
    /// In seconds since 1970.
    dates_s: [i64; 2],
}

impl Files {
    pub fn read(&self) -> Result<Issued> {
        let chain = read_pem(&self.chain, meridian_pem::certificates)?;
        let key = read_pem(&self.key, meridian_pem::private_key)?;
        let issued = || {
            anyhow::Ok(Issued {
                tls: ServerTls::from_pem(&chain, &key)?,
                dates_s: ServerTls::dates_s(&chain)?,
            })
        };
        issued().context("can't use --tls-cert and --tls-key")
    }
}

impl Issued {
    /// Fails if clients would refuse it for its dates.
    fn check_dates(&self, now: TimeOfDay) -> Result<()> {
        let ([from_s, until_s], now_s) = (self.dates_s, now.since_1970().as_secs() as i64);
        let date = |s: i64| {
            humantime::format_rfc3339_seconds(
                SystemTime::UNIX_EPOCH + Duration::from_secs(s.max(0) as u64),
            )
        };
        ensure!(now_s <= until_s, "the certificate has expired, on {}", date(until_s));
        ensure!(
            now_s + CLOCK_SLACK_S >= from_s,
            "the certificate is not valid yet, but only from {}",
            date(from_s)
        );
        Ok(())
    }

    fn life(&self, now: TimeOfDay) -> CertificateLife {
        let [from_s, until_s] = self.dates_s;
        let left_s = until_s - now.since_1970().as_secs() as i64;
        CertificateLife {
            left_s,
            is_overdue: left_s < OVERDUE_S.min((until_s - from_s) / OVERDUE_SHARE),
        }
    }
}

/// The certificate that a server shows. Once that is overdue, a later one in its files is taken up unasked.
pub struct Certificate {
    files: Files,
    in_use: Issued,
    looked_at: Option<Instant>,
    /// The last thing that the log was told, and whether the certificate had expired by then.
    said: Option<(String, bool)>,
}

impl Certificate {
    pub fn load(files: Files) -> Result<Self> {
        Ok(Self { in_use: files.read()?, files, looked_at: None, said: None })
    }

    pub fn tls(&self) -> ServerTls {
        self.in_use.tls.clone()
    }

    /// What its files hold now, unless clients would refuse that. A server may not know the time yet.
    pub fn read_again(&self, now: Option<TimeOfDay>) -> Result<Issued> {
        let issued = self.files.read()?;
        now.map(|now| issued.check_dates(now)).transpose().context("can't use --tls-cert")?;
        Ok(issued)
    }

    pub fn replace_with(&mut self, new: &Issued) {
        self.in_use.tls.replace_with(&new.tls);
        (self.in_use.dates_s, self.said) = (new.dates_s, None);
    }

    pub fn poll(&mut self, now: TimeOfDay) -> CertificateLife {
        let life = self.in_use.life(now);
        if life.is_overdue && self.looked_at.is_none_or(|it| it.elapsed() >= LOOK_EVERY) {
            self.looked_at = Some(Instant::now());
            match self.read_again(Some(now)) {
                Ok(new) if new.dates_s[1] > self.in_use.dates_s[1] => {
                    self.replace_with(&new);
                    tracing::info!("took up the renewed certificate");
                }
                Ok(_) => self.warn(life, "--tls-cert holds no later one".into()),
                Err(problem) => self.warn(life, format!("{problem:#}")),
            }
        }
        self.in_use.life(now)
    }

    fn warn(&mut self, life: CertificateLife, why: String) {
        let news = (why, life.has_expired());
        if self.said.as_ref() != Some(&news) {
            tracing::warn!("this server's certificate {life} ({})", news.0);
            self.said = Some(news);
        }
    }
}
