//! Requests about cuts, and their answers.

use meridian_world::{
    CutAnswer, CutId, CutPage, CutRequest, Holdings, ObjectId, PutBack, RegionId, Stamp,
    UnconfirmedHandoff, Version,
};

use crate::{
    Malformed,
    wire::{self, cut_request::Verb},
};

impl From<CutRequest> for wire::CutRequest {
    fn from(request: CutRequest) -> Self {
        let (verb, CutId(cut), from) = match request {
            CutRequest::Take => (Verb::Take, CutId(0), 0),
            CutRequest::Poll(cut) => (Verb::Poll, cut, 0),
            CutRequest::Renew(cut) => (Verb::Renew, cut, 0),
            CutRequest::Release(cut) => (Verb::Release, cut, 0),
            CutRequest::Read(cut, from) => (Verb::Read, cut, from),
        };
        Self { verb: verb.into(), cut, from }
    }
}

impl TryFrom<wire::CutRequest> for CutRequest {
    type Error = Malformed;

    fn try_from(request: wire::CutRequest) -> Result<Self, Malformed> {
        let cut = CutId(request.cut);
        Ok(match request.verb() {
            Verb::Unspecified => return Err("a CutRequest has no known verb".into()),
            Verb::Take => Self::Take,
            Verb::Poll => Self::Poll(cut),
            Verb::Renew => Self::Renew(cut),
            Verb::Release => Self::Release(cut),
            Verb::Read => Self::Read(cut, request.from),
        })
    }
}

impl From<CutAnswer> for wire::CutAnswer {
    fn from(answer: CutAnswer) -> Self {
        match answer {
            CutAnswer::Pending(cut) => Self { pending: Some(cut.0), page: None },
            CutAnswer::Done => Self::default(),
            CutAnswer::Page(page) => Self { pending: None, page: Some((*page).into()) },
        }
    }
}

impl From<wire::CutAnswer> for CutAnswer {
    fn from(answer: wire::CutAnswer) -> Self {
        match (answer.pending, answer.page) {
            (Some(cut), _) => Self::Pending(CutId(cut)),
            (None, None) => Self::Done,
            (None, Some(page)) => Self::Page(Box::new(page.into())),
        }
    }
}

impl From<CutPage> for wire::CutPage {
    fn from(
        CutPage { owned, handoffs, admitted, ruled_until, next, owned_objects }: CutPage,
    ) -> Self {
        let handoff = |UnconfirmedHandoff { target, number, holdings }| wire::UnconfirmedHandoff {
            target: target.0,
            number,
            holdings: Some(holdings.into()),
        };
        let admission = |(RegionId(source), next)| wire::Admitted { source, next };
        Self {
            owned: Some(owned.into()),
            handoffs: handoffs.into_iter().map(handoff).collect(),
            admitted: admitted.into_iter().map(admission).collect(),
            ruled_until: ruled_until.map(|it| it.0),
            next,
            owned_objects,
        }
    }
}

impl From<wire::CutPage> for CutPage {
    fn from(
        wire::CutPage { owned, handoffs, admitted, ruled_until, next, owned_objects }: wire::CutPage,
    ) -> Self {
        let handoff = |wire::UnconfirmedHandoff { target, number, holdings }| UnconfirmedHandoff {
            target: RegionId(target),
            number,
            holdings: holdings.unwrap_or_default().into(),
        };
        Self {
            owned: owned.unwrap_or_default().into(),
            handoffs: handoffs.into_iter().map(handoff).collect(),
            admitted: admitted.into_iter().map(|it| (RegionId(it.source), it.next)).collect(),
            ruled_until: ruled_until.map(Stamp),
            next,
            owned_objects,
        }
    }
}

impl From<Holdings> for wire::Holdings {
    fn from(
        Holdings {
            objects,
            lives,
            put_back,
            provenances,
            revoked,
            absent_children,
            rules,
            pledges,
        }: Holdings,
    ) -> Self {
        let absent = |(ObjectId(parent), ObjectId(child))| wire::AbsentChild { parent, child };
        let spot = |(ObjectId(id), PutBack { place, rotation })| wire::PutBack {
            id,
            place: Some(place.into()),
            rotation: Some(rotation.into()),
        };
        Self {
            objects: objects.iter().map(Into::into).collect(),
            lives: lives.into_iter().map(|it| it.0).collect(),
            put_back: put_back.into_iter().map(spot).collect(),
            provenances: provenances
                .iter()
                .map(|(id, it)| wire::Provenance { id: id.0, ..it.into() })
                .collect(),
            rules: rules.iter().map(Into::into).collect(),
            pledges: pledges.iter().map(Into::into).collect(),
            revoked: revoked.iter().map(Into::into).collect(),
            absent_children: absent_children.into_iter().map(absent).collect(),
        }
    }
}

impl From<wire::Holdings> for Holdings {
    fn from(
        wire::Holdings {
            objects,
            lives,
            put_back,
            provenances,
            revoked,
            absent_children,
            rules,
            pledges,
        }: wire::Holdings,
    ) -> Self {
        let absent = |wire::AbsentChild { parent, child }| (ObjectId(parent), ObjectId(child));
        let spot = |wire::PutBack { id, place, rotation }| {
            let (place, rotation) = (place.unwrap_or_default(), rotation.unwrap_or_default());
            (ObjectId(id), PutBack { place: place.into(), rotation: rotation.into() })
        };
        Self {
            objects: objects.into_iter().map(Into::into).collect(),
            lives: lives.into_iter().map(Version).collect(),
            put_back: put_back.into_iter().map(spot).collect(),
            provenances: provenances.into_iter().map(|it| (ObjectId(it.id), it.into())).collect(),
            rules: wire::Rule::known(rules),
            pledges: pledges.into_iter().filter_map(|it| it.try_into().ok()).collect(),
            revoked: revoked.into_iter().map(Into::into).collect(),
            absent_children: absent_children.into_iter().map(absent).collect(),
        }
    }
}
