//! Reading a server's certificate and keys again, on SIGHUP.

use std::sync::Arc;

use anyhow::Result;
use meridian_admin::Door;
use meridian_server::{Server, ServerTls};

use crate::{security::Security, signals::ReloadRequest};

/// Where the certificate and the keys come from, and where they are used.
pub struct Reloader {
    pub request: ReloadRequest,
    pub security: Security,
    pub client_tls: Option<ServerTls>,
    pub door: Arc<Door>,
}

impl Reloader {
    /// Reloads, if that has been asked for since the last call.
    pub fn poll(&self, server: &Server) {
        if self.request.take() {
            match self.reload(server) {
                Ok(()) => tracing::info!("reloaded the certificate and the keys"),
                Err(problem) => {
                    tracing::error!("keeping the old certificate and keys: {problem:#}")
                }
            }
        }
    }

    /// Nothing changes unless every file is good.
    fn reload(&self, server: &Server) -> Result<()> {
        self.security.check_files_can_change()?;
        let (token_keys, operator_keys) =
            (self.security.token_keys()?, self.security.operator_keys()?);
        if let Some(clock) = server.agreed_clock() {
            self.security.check_certificate_dates(clock())?;
        }
        if let Some((in_use, new)) = self.client_tls.as_ref().zip(self.security.tls_from_files()?) {
            in_use.replace_with(&new);
        }
        self.door.set_keys(operator_keys);
        server.probe().with_front(|front| front.set_token_keys(token_keys));
        Ok(())
    }
}
