//! Reading a server's certificate and keys again, on SIGHUP.

use std::sync::Arc;

use anyhow::Result;
use meridian_admin::Door;
use meridian_server::Server;

use crate::{certificate::Certificate, security::Security, signals::ReloadRequest};

/// Where the certificate and the keys come from, and where they are used.
pub struct Reloader {
    pub request: ReloadRequest,
    pub security: Security,
    pub certificate: Option<Certificate>,
    pub door: Arc<Door>,
}

impl Reloader {
    /// Reloads, if that has been asked for since the last call.
    pub fn poll(&mut self, server: &Server) {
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
    fn reload(&mut self, server: &Server) -> Result<()> {
        self.security.check_files_can_change()?;
        let (token_keys, operator_keys) =
            (self.security.token_keys()?, self.security.operator_keys()?);
        if let Some(in_use) = &mut self.certificate {
            in_use.replace_with(&in_use.read_again(server.agreed_clock().map(|clock| clock()))?);
        }
        self.door.set_keys(operator_keys);
        server.probe().with_front(|front| front.set_token_keys(token_keys));
        Ok(())
    }
}
