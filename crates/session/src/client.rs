//! What the parts of a session share.

use meridian_access::Identity;
use meridian_gateway::ConnectionId;
use meridian_protocol::wire::Notice;

use crate::{gate::Fence, requests::Requests, viewing::Viewing};

/// One welcomed client, lent for one call.
pub(crate) struct Client<'a> {
    pub id: ConnectionId,
    pub who: &'a Identity,
    pub requests: &'a mut Requests,
    pub viewing: Option<&'a mut Viewing>,
    /// What it will be told next.
    pub notice: &'a mut Notice,
}

impl Client<'_> {
    pub fn viewing(&self) -> Option<&Viewing> {
        self.viewing.as_deref()
    }

    pub fn fence(&self) -> Option<Fence> {
        self.viewing()?.avatar.fence()
    }
}
