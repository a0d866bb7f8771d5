//! A client's requests to the regions' journals. A session keeps nothing of them, since the reader has the cursor.

use meridian_access::{Grant, Role};
use meridian_protocol::wire;
use meridian_region::Operation;
use meridian_world::{JournalRequest, Land, Refusal, RegionId};

/// What to ask of the region that the client has named.
pub(crate) fn admit(
    asked: &wire::Journal,
    grant: &Grant,
    land: &Land,
) -> Result<Operation, Refusal> {
    // A journal shows every layer, and private properties, as a scan does.
    if !grant.may_scan() {
        return Err(Refusal::Forbidden);
    }
    let request = asked.asked()?;
    if matches!(request, JournalRequest::Keep(_)) && grant.role != Role::Service {
        return Err(Refusal::Forbidden);
    }
    request.validate(RegionId(asked.region), land)?;
    Ok(Operation::Journal(request))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_operator_may_read_a_journal_but_only_a_service_may_set_its_size() {
        let land = Land { columns: 1, rows: 1, region_side_mm: 1000 };
        let allowed = [Role::Player, Role::Operator, Role::Service].map(|role| {
            [JournalRequest::Read(None), JournalRequest::Keep(0)].map(|it| {
                let asked = wire::Journal::new(1, RegionId(0), it);
                admit(&asked, &Grant::new("ada", role), &land).is_ok()
            })
        });
        assert_eq!(allowed, [[false, false], [true, false], [true, true]]);
    }
}
