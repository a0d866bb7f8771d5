//! Between the world's types and the schema's, for the conditions of a service's changes.

use meridian_world::{
    Account, Claim, Edit, Expected, Likeness, ObjectId, Provenance, Proviso, Stake, Stamp, Support,
    Version,
};

use super::{gather, list};
use crate::{
    Malformed,
    wire::{self, proviso, proviso::Kind},
};

impl From<&Proviso> for wire::Proviso {
    fn from(proviso: &Proviso) -> Self {
        let missing = |life: &Version, past: &Provenance, parent_life, read_at| {
            Kind::Missing(proviso::Missing {
                life: life.0,
                provenance: Some(past.into()),
                parent_life,
                read_at,
            })
        };
        let unridden = |parts: &Vec<ObjectId>, vehicles| {
            let [parts, vehicles] = [parts, vehicles].map(|it| it.iter().map(|id| id.0).collect());
            proviso::Unridden { parts, vehicles, ..Default::default() }
        };
        let kind = match proviso {
            Proviso::Missing(life, past) => missing(life, past, None, None),
            Proviso::MissingChild(life, past, parent) => missing(life, past, Some(parent.0), None),
            Proviso::MissingSince(life, past, parent, read_at) => {
                missing(life, past, parent.map(|it| it.0), Some(read_at.0))
            }
            &Proviso::Unruled(ref lasting, Stamp(read_at)) => {
                Kind::Unruled(proviso::Unruled { lasting: Some(lasting.clone().into()), read_at })
            }
            Proviso::Expected(it) => Kind::Expected(it.into()),
            Proviso::NeverPrivate => Kind::NeverPrivate(true),
            Proviso::Hidden => return Self::default(),
            Proviso::Ungranted(read_at) => Kind::Ungranted(read_at.0),
            Proviso::Unridden { parts, vehicles } => Kind::Unridden(unridden(parts, vehicles)),
            Proviso::UnriddenUnsold { parts, vehicles, owners } => {
                let owner = |(id, it): &(ObjectId, Account)| proviso::Owner {
                    id: id.0,
                    account: it.to_string(),
                };
                let owners = owners.iter().map(owner).collect();
                Kind::Unridden(proviso::Unridden {
                    is_unsold: true,
                    owners,
                    ..unridden(parts, vehicles)
                })
            }
            Proviso::Alike(it) => Kind::Alike(it.into()),
            Proviso::Untraded { stakes, likeness, owed } => {
                let stake = |&(ObjectId(id), Stake(checksum))| proviso::Stake { id, checksum };
                let (stakes, alike) =
                    (stakes.iter().map(stake).collect(), likeness.as_ref().map(Into::into));
                Kind::Untraded(proviso::Untraded {
                    stakes,
                    alike,
                    owed: owed.iter().map(|it| it.0).collect(),
                })
            }
            Proviso::Restored(life, past, claim, support) => Kind::Restored(proviso::Restored {
                life: life.0,
                provenance: Some(past.into()),
                read_at: if let Claim::MissingSince(it) = claim { Some(it.0) } else { None },
                supports: support.stakes.iter().map(|it| it.0).collect(),
                area: support.area.map(Into::into),
            }),
        };
        Self { kind: Some(kind) }
    }
}

impl wire::Proviso {
    /// What it says of a change that makes this `edit`.
    pub(crate) fn of(self, edit: &Edit) -> Result<Proviso, Malformed> {
        let proviso = match self.kind.ok_or("a proviso is empty, or of an unknown kind")? {
            Kind::Missing(it) => {
                let (life, past) = (Version(it.life), it.provenance.unwrap_or_default().into());
                match (it.parent_life.map(Version), it.read_at) {
                    (parent, Some(read_at)) => {
                        Proviso::MissingSince(life, past, parent, Stamp(read_at))
                    }
                    (Some(parent), None) => Proviso::MissingChild(life, past, parent),
                    (None, None) => Proviso::Missing(life, past),
                }
            }
            Kind::Unruled(it) => {
                Proviso::Unruled(it.lasting.unwrap_or_default().into(), Stamp(it.read_at))
            }
            Kind::Expected(it) => Proviso::Expected(it.into()),
            Kind::NeverPrivate(_) => Proviso::NeverPrivate,
            Kind::Ungranted(read_at) => Proviso::Ungranted(Stamp(read_at)),
            Kind::Unridden(it) => {
                let [parts, vehicles] =
                    [it.parts, it.vehicles].map(|it| it.into_iter().map(ObjectId).collect());
                let owners =
                    it.owners.iter().map(|it| (ObjectId(it.id), it.account[..].into())).collect();
                match it.is_unsold {
                    true => Proviso::UnriddenUnsold { parts, vehicles, owners },
                    false => Proviso::Unridden { parts, vehicles },
                }
            }
            Kind::Alike(it) => Proviso::Alike(it.into()),
            Kind::Untraded(it) => Proviso::Untraded {
                stakes: it.stakes.iter().map(|it| (ObjectId(it.id), Stake(it.checksum))).collect(),
                likeness: it.alike.map(Into::into),
                owed: it.owed.into_iter().map(ObjectId).collect(),
            },
            Kind::Restored(it) => Proviso::Restored(
                Version(it.life),
                it.provenance.unwrap_or_default().into(),
                it.read_at.map(Stamp).map_or(Claim::Owed, Claim::MissingSince),
                Support {
                    stakes: it.supports.into_iter().map(Stake).collect(),
                    area: it.area.map(Into::into),
                },
            ),
        };
        let problem = "a proviso is too long, or is for another kind of change";
        Ok(Some(proviso).filter(|it| it.suits(edit)).ok_or(problem)?)
    }
}

impl From<&Likeness> for proviso::Likeness {
    fn from(Likeness { life, size_mm, data, owner }: &Likeness) -> Self {
        let owner = owner.as_ref().map(Account::to_string);
        Self { life: life.0, size_mm: *size_mm, data: data.to_vec(), owner }
    }
}

impl From<proviso::Likeness> for Likeness {
    fn from(proviso::Likeness { life, size_mm, data, owner }: proviso::Likeness) -> Self {
        Self {
            life: Version(life),
            size_mm,
            data: data[..].into(),
            owner: owner.map(|it| it[..].into()),
        }
    }
}

impl From<&Expected> for wire::Expected {
    fn from(Expected { properties, private, owner }: &Expected) -> Self {
        let name = |it: &Option<Account>| it.as_ref().map(Account::to_string).unwrap_or_default();
        Self {
            properties: list(properties),
            private_properties: list(private),
            owner: owner.as_ref().map(name),
        }
    }
}

impl From<wire::Expected> for Expected {
    fn from(wire::Expected { properties, private_properties, owner }: wire::Expected) -> Self {
        Self {
            properties: gather(&properties),
            private: gather(&private_properties),
            owner: owner.map(|name| (!name.is_empty()).then(|| name[..].into())),
        }
    }
}

impl From<&Provenance> for wire::Provenance {
    fn from(&Provenance { ref fell_from, is_hung_by_player }: &Provenance) -> Self {
        Self { id: 0, fell_from: fell_from.as_ref().map(Account::to_string), is_hung_by_player }
    }
}

impl From<wire::Provenance> for Provenance {
    fn from(wire::Provenance { fell_from, is_hung_by_player, .. }: wire::Provenance) -> Self {
        Self { fell_from: fell_from.map(|it| it[..].into()), is_hung_by_player }
    }
}
