//! Between the world's types and the schema's, for deals.

use meridian_world::{
    Change, Deal, DealPart, DealRefusal, Edit, Expected, ObjectId, Pledge, Proviso, Stamp, Verdict,
};

use crate::{
    Malformed,
    wire::{self, proviso::Kind},
};

impl From<&DealPart> for wire::Change {
    fn from(part: &DealPart) -> Self {
        let expected = Some(part.expected.clone()).filter(|it| *it != Expected::default());
        let proviso = expected.map(|it| wire::Proviso::from(&Proviso::Expected(it)));
        Self { proviso, ..Self::new(0, &part.change()) }
    }
}

impl TryFrom<wire::Change> for DealPart {
    type Error = Malformed;

    fn try_from(mut change: wire::Change) -> Result<Self, Malformed> {
        let expected = match change.proviso.take().map(|it| it.kind) {
            None => Expected::default(),
            Some(Some(Kind::Expected(it))) => it.into(),
            Some(_) => return Err("a deal's part has a proviso that is not `expected`".into()),
        };
        match change.try_into()? {
            Change { id, edit: Edit::Update(mut patch), expected: None } => {
                patch.extras = patch.extras.and_then(|it| it.boxed());
                Ok(Self { id, expected, patch })
            }
            _ => Err("a deal's part is an UPDATE with no `expected_version`".into()),
        }
    }
}

impl wire::Transact {
    /// It has no timestamp yet.
    pub fn new(request: u64, deal: &Deal) -> Self {
        let parts = deal.parts.iter().map(Into::into).collect();
        Self { request, deal: deal.id.to_string(), parts, timestamp: Vec::new() }
    }
}

impl TryFrom<wire::Transact> for Deal {
    type Error = Malformed;

    fn try_from(wire::Transact { deal, parts, .. }: wire::Transact) -> Result<Self, Malformed> {
        let parts = parts.into_iter().map(TryInto::try_into).collect::<Result<_, _>>()?;
        Ok(Self { id: deal[..].into(), parts })
    }
}

impl wire::Scanned {
    /// The answer to a Transact.
    pub fn of_deal(request: u64, outcome: Result<(), DealRefusal>) -> Self {
        let (refusal, part) = codes(outcome.err());
        Self { request, refusal, part, ..Self::default() }
    }

    /// Undoes [`Self::of_deal`].
    pub fn outcome_of_deal(&self) -> Result<(), DealRefusal> {
        meaning(self.refusal(), self.part).map_or(Ok(()), Err)
    }
}

impl From<&Verdict> for wire::Verdict {
    fn from(Verdict { deal, outcome, owed }: &Verdict) -> Self {
        let (refusal, part) = codes(outcome.err());
        let owed =
            owed.iter().map(|&(ObjectId(id), Stamp(given))| wire::verdict::Owed { id, given });
        let parties = outcome.unwrap_or_default();
        Self { deal: deal.to_string(), refusal, part, parties, owed: owed.collect() }
    }
}

impl From<wire::Verdict> for Verdict {
    fn from(it: wire::Verdict) -> Self {
        Self {
            deal: it.deal[..].into(),
            outcome: meaning(it.refusal(), it.part).map_or(Ok(it.parties), Err),
            owed: it.owed.iter().map(|it| (ObjectId(it.id), Stamp(it.given))).collect(),
        }
    }
}

impl From<&Pledge> for wire::Pledge {
    fn from(Pledge { deal, given, part }: &Pledge) -> Self {
        Self { deal: deal.to_string(), given: given.0, part: Some(part.into()) }
    }
}

impl TryFrom<wire::Pledge> for Pledge {
    type Error = Malformed;

    fn try_from(wire::Pledge { deal, given, part }: wire::Pledge) -> Result<Self, Malformed> {
        let part = part.ok_or("a pledge has no part")?.try_into()?;
        Ok(Self { deal: deal[..].into(), given: Stamp(given), part })
    }
}

fn codes(why: Option<DealRefusal>) -> (i32, Option<u64>) {
    let refusal = why.map_or(wire::Refusal::None, |it| it.refusal.into());
    (refusal.into(), why.and_then(|it| it.part).map(|id| id.0))
}

fn meaning(refusal: wire::Refusal, part: Option<u64>) -> Option<DealRefusal> {
    Some(DealRefusal { refusal: refusal.meaning()?, part: part.map(ObjectId) })
}
