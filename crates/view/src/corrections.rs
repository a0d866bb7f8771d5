//! Takes a brought child off a parent that it has left, when only that parent has the news.
//!
//! The child's region has stopped, so the news may be long out of date, and is not for the mirror or for any
//! other viewer. It goes to this client in an extra frame. The view then ends, since what has a handle must be
//! in the mirror. In the next view the child waits as it now is, and its former parent is free to leave.
//!
//! A parent that is kept for such a child is corrected in the same way, if it gets another parent of its own.

use std::ops::Range;

use meridian_protocol::frame::Handle;
use meridian_region::FormerChild;
use meridian_world::{
    HashMap, MAX_GROUP_DEPTH, Object, ObjectId, Stamp, Version, Viewpoint, world_pose,
};

use crate::{
    Key, Known, View, Viewer,
    admission::{Moves, Newest},
    extra_frame::{ExtraFrame, Member, Name},
};

/// An object that a client has otherwise than its view says.
#[derive(Debug)]
pub(crate) struct Corrected {
    pub id: ObjectId,
    pub version: Version,
    pub parent: Option<ObjectId>,
}

/// One viewer's corrections, while they are worked out.
struct Corrections<'a> {
    view: &'a View,
    viewer: &'a Viewer,
    from: &'a Viewpoint,
    /// What has a handle, and whether the client has the mirror's state of it.
    handles: HashMap<ObjectId, (Key, bool)>,
    states: Vec<&'a Object>,
}

impl View {
    /// Appends the frame, if there is anything to correct, and returns where it is. The main frame must come first.
    #[cold]
    pub(crate) fn write_corrections(
        &self,
        viewer: &mut Viewer,
        from: &Viewpoint,
        Moves { rehung_parents, .. }: &Moves,
        out: &mut Vec<u8>,
    ) -> Option<Range<usize>> {
        let mut news = Vec::from_iter(viewer.admission.children_with_new_parents().cloned());
        // Two children may have gone to one parent, of which the later state must be sent.
        news.sort_by_key(|it| std::cmp::Reverse(it.stamp));
        if news.is_empty() && rehung_parents.is_empty() {
            return None;
        }
        let mut corrections = Corrections::new(self, viewer, from);
        let shown = news.iter().filter(|child| corrections.add(child).is_some());
        let stamp: Stamp = shown.map(|it| it.stamp).max().or_else(|| {
            // It goes alone, since any other correction may take away the child that it is shown for.
            let line = rehung_parents.iter().find(|line| corrections.rehang(line).is_some())?;
            line.iter().map(|it| it.floor).max()
        })?;

        let (mut frame, mut digest) = (ExtraFrame::default(), viewer.digest);
        for (state, spare) in corrections.states.iter().zip(self.objects.key_count() as Handle..) {
            frame.send(state, corrections.member(state.id), spare, self.digest_key);
        }
        let range = frame.write(self.get(viewer.avatar)?, viewer.features, &mut digest, out);
        let corrected = corrections.states.iter();
        viewer.corrected = corrected
            .map(|it| Corrected { id: it.id, version: it.version, parent: it.data.parent() })
            .collect();
        for &Corrected { id, .. } in &viewer.corrected {
            viewer.sent_versions.forget(id);
            viewer.admission.note_moved(id, self.now);
        }
        viewer.digest = digest;
        viewer.admission.raise_floor(stamp);
        viewer.hearing.shown = viewer.hearing.shown.max(stamp);
        viewer.reopen();
        Some(range)
    }
}

impl<'a> Corrections<'a> {
    fn new(view: &'a View, viewer: &'a Viewer, from: &'a Viewpoint) -> Self {
        let handle = |slot| {
            let key = viewer.eye.key(slot);
            (view.objects.entry(key).object.id, (key, !viewer.owed.contains(slot)))
        };
        let handles = viewer.eye.seen().iter().map(handle).collect();
        Self { view, viewer, from, handles, states: Vec::new() }
    }

    fn member(&self, id: ObjectId) -> Option<Member> {
        let Some(&(key, _)) = self.handles.get(&id) else {
            return self.viewer.admission.member(id);
        };
        Some(Member {
            name: Name::Handle(key),
            parent: self.view.objects.entry(key).object.data.parent(),
        })
    }

    /// Whether a waiting child has no news of another parent, so that it hangs as before after the frame.
    fn is_left_as_it_is(&self, id: ObjectId) -> bool {
        self.sent(id).is_none()
            && self.viewer.admission.children_with_new_parents().all(|it| it.id != id)
    }

    fn sent(&self, id: ObjectId) -> Option<&'a Object> {
        self.states.iter().copied().find(|it| it.id == id)
    }

    /// Adds the state of a kept parent, which is the first of `line`, and its new ancestors that the client lacks.
    fn rehang(&mut self, line: &'a [Newest]) -> Option<()> {
        let state = &line[0].object;
        let (mut lacking, mut next) = (vec![state], state.data.parent());
        for _ in 0..MAX_GROUP_DEPTH {
            // A client that has the new parent may have it hanging from this very object.
            let Some(id) = next.filter(|&id| id != state.id) else { break };
            next = match (self.held_state(id)?, self.member(id)) {
                (Some(held), _) => held.data.parent(),
                (None, Some(member)) => member.parent,
                (None, None) => {
                    lacking.push(line.iter().map(|it| &it.object).find(|it| it.id == id)?);
                    lacking.last()?.data.parent()
                }
            };
        }
        next.is_none().then(|| self.states.extend(lacking))
    }

    /// Adds a child's state, and what the client lacks of its new ancestors', if all that may be shown.
    fn add(&mut self, child: &'a FormerChild) -> Option<()> {
        let (line, (_, layer)) =
            child.line.whole().zip(child.seen).filter(|_| self.sent(child.id).is_none())?;
        let (mut upward, mut lacking) = (vec![&line[0]], vec![&line[0]]);
        while let Some(id) =
            upward.last()?.data.parent().filter(|_| upward.len() <= MAX_GROUP_DEPTH)
        {
            let told = line.iter().find(|it| it.id == id);
            upward.push(match self.held_state(id)? {
                Some(held) if told.is_none_or(|it| it.version <= held.version) => held,
                _ => told
                    .filter(|it| self.may_send(it, child.stamp))
                    .inspect(|it| lacking.push(it))?,
            });
        }
        let pose = world_pose(&line[0], &self.view.land, |id| {
            upward.iter().copied().find(|it| it.id == id)
        })?;
        // It may hang from its own former child by now, which this very frame then takes away.
        let stays = |below| self.is_left_as_it_is(below) && lacking.iter().all(|it| it.id != below);
        let has_children = || {
            self.viewer
                .admission
                .unnamed_parents()
                .any(|(below, it)| it == child.id && stays(below))
        };
        let is_seen = self.from.allows(layer) && (self.from.reaches(&pose) || has_children());
        is_seen.then(|| self.states.extend(lacking))
    }

    /// The state that the client has of an object, if that is at hand. Fails while an update is owed.
    fn held_state(&self, id: ObjectId) -> Option<Option<&'a Object>> {
        match (self.sent(id), self.handles.get(&id)) {
            (None, Some(&(key, is_current))) => {
                is_current.then(|| Some(&self.view.objects.entry(key).object))
            }
            (sent, _) => Some(sent.or_else(|| Some(self.viewer.admission.sent_state(id)?.0))),
        }
    }

    /// Whether the client has never had a later version of an ancestor than this, which it was at `stamp`.
    fn may_send(&self, state: &Object, stamp: Stamp) -> bool {
        let (View { objects, index, .. }, admission) = (self.view, &self.viewer.admission);
        if let Some(&(key, _)) = self.handles.get(&state.id) {
            // The frame is seen from where the mirror has the avatar.
            let mut ridden = self.viewer.avatar_key.into_iter().flat_map(|it| index.upward(it));
            return self.sent(state.id).is_none() && ridden.all(|it| it != key);
        }
        let is_after_floor = stamp > admission.first_floor();
        self.sent(state.id).is_none()
            && match admission.brought_as(state.id) {
                Some(_) if !admission.has_unnamed(state.id) => false,
                Some(Known::Observed { last, .. }) if last.pose.is_some() => {
                    last.version <= state.version
                }
                Some(_) => is_after_floor,
                None => match objects.observe(state.id, index) {
                    Some(last) => is_after_floor && last.version <= state.version,
                    None => is_after_floor && admission.is_all_remembered(self.view.now),
                },
            }
    }
}
