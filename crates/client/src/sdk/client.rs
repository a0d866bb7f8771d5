//! What an application holds.

use std::sync::Arc;

use meridian_protocol::frame::Set;
use meridian_world::{
    Access, Area, Change, ControlChange, CutAnswer, CutRequest, Data, Edit, Emission, Extras,
    ExtrasPatch, Layer, Layers, MAX_DATA_BYTES, MAX_GROUP_DEPTH, MAX_LAYERS, Object, ObjectId,
    Outfit, Patch, Place, Pose, Properties, Proviso, Refusal, RegionId, Rotation, Ruling, Stamp,
    Tenure, Threshold, Version, World,
};
use tokio::{
    sync::{oneshot, watch},
    task::JoinHandle,
};

use super::{
    Listener, Observer,
    driver::{self, Reading, Shared, State, Waiting},
};
use crate::{
    Config, Error, Scan,
    names::{check_name, owner_in},
};

/// A connection to a cluster that outlives any one server. Share it in an [`Arc`].
///
/// A request is queued when its method is called, not when its future is polled. So changes to one
/// object take effect in the order of the calls, and dropping a future cancels nothing.
///
/// Dropping the client disconnects. Its avatar then stays for the world's grace period.
pub struct Client {
    pub(super) shared: Arc<Shared>,
    avatar: Option<ObjectId>,
    driver: JoinHandle<()>,
}

impl Client {
    /// Connects, and returns once a server has welcomed the client. It must run inside tokio.
    pub async fn connect(config: Config) -> Result<Self, Error> {
        Self::start(config, None, None).await
    }

    /// The same, with an observer that is told everything from the first attempt to connect.
    pub async fn connect_observed(
        config: Config,
        observer: impl Observer + 'static,
    ) -> Result<Self, Error> {
        Self::start(config, Some(Box::new(observer)), None).await
    }

    /// The same, with [new tokens](Self::set_token) taken from `tokens`, even while it still dials.
    pub async fn connect_renewing(
        config: Config,
        observer: impl Observer + 'static,
        tokens: watch::Receiver<String>,
    ) -> Result<Self, Error> {
        Self::start(config, Some(Box::new(observer)), Some(tokens)).await
    }

    async fn start(
        config: Config,
        observer: Option<Box<dyn Observer>>,
        tokens: Option<watch::Receiver<String>>,
    ) -> Result<Self, Error> {
        let (welcome, welcomed) = oneshot::channel();
        let avatar = config.avatar.map(|(avatar, _)| avatar);
        if avatar.is_some_and(|id| !id.is_legal()) {
            return Err(Refusal::BadId.into());
        }
        let shared = Arc::new(Shared::new(config, observer, welcome));
        if let Some(tokens) = tokens {
            shared.spawn(driver::renew(Arc::clone(&shared), tokens));
        }
        let client =
            Self { driver: shared.spawn(driver::run(Arc::clone(&shared))), shared, avatar };
        client.shared.answer(welcomed).await?;
        Ok(client)
    }

    /// Connects as a viewer, and makes its avatar or takes it over from an earlier login.
    pub async fn log_in(
        config: Config,
        avatar: ObjectId,
        pose: Pose,
        data: &[u8],
    ) -> Result<Self, Error> {
        Self::log_in_with(config, avatar, pose, data.into()).await
    }

    /// The same for an avatar that has extras from the start, such as an outfit, a layer or its own threshold.
    pub async fn log_in_with(
        config: Config,
        avatar: ObjectId,
        pose: Pose,
        mut data: Data,
    ) -> Result<Self, Error> {
        data.edit_extras(|extras| extras.acknowledges_moves = true);
        let client = Self::connect(Config { avatar: Some((avatar, pose.place)), ..config }).await?;
        client.edit(avatar, Edit::Login(pose, data)).await?;
        Ok(client)
    }

    /// Connects as a service that sees every object in `area`, through a camera with this `id`.
    ///
    /// The area may be a region and [a margin](meridian_world::Land::subscription_margin_mm) at most.
    pub async fn subscribe(config: Config, id: ObjectId, area: Area) -> Result<Self, Error> {
        let near = Place::new(area.min[0], area.min[1], 0);
        let client = Self::connect(Config { avatar: Some((id, near)), ..config }).await?;
        let place = client.world().land.subscription_place(area).ok_or(Refusal::BadArea)?;
        client.edit(id, Edit::subscribe(area, place)).await?;
        Ok(client)
    }

    /// Gives a subscription another area, anywhere on the land.
    pub fn set_area(&self, area: Area) -> impl Future<Output = Result<Version, Error>> + use<> {
        let camera = self.avatar.zip(self.world().land.subscription_place(area));
        let moved = camera.map(|(id, place)| self.edit(id, Edit::resubscribe(area, place)));
        async move { moved.ok_or(Refusal::BadArea)?.await }
    }

    /// Connects as a viewer that nobody sees. It has an id as an avatar does, and moves like one.
    pub async fn camera(config: Config, id: ObjectId, place: Place) -> Result<Self, Error> {
        let data = Data::default().with_extras(Extras { layer: Layer::CAMERA, ..Extras::NONE });
        Self::log_in_with(config, id, Pose { place, size_mm: 1, ..Pose::default() }, data).await
    }

    /// Deletes the avatar, if there is one, and disconnects.
    pub async fn log_out(self) -> Result<(), Error> {
        if let Some(avatar) = self.avatar {
            self.delete(avatar).await?;
        }
        self.close().await;
        Ok(())
    }

    /// Disconnects, as dropping the client does. It resolves once the server has read all that was
    /// sent, such as a service's last replies, or after 2 s.
    pub fn close(mut self) -> impl Future<Output = ()> {
        self.shared.stop();
        async move { _ = (&mut self.driver).await }
    }

    /// Makes any change. It resolves to the new version once that is on a majority of disks.
    pub fn write(&self, change: Change) -> impl Future<Output = Result<Version, Error>> + use<> {
        let submit = |state: &mut State| {
            state.prepare_change(change.id, change.edit.place());
            state.moves.release(change.id, &mut state.session);
            check_size(&change.edit)?;
            state.session.submit(change)
        };
        let asked = self.ask(submit, |state| &mut state.writes);
        answer(Arc::clone(&self.shared), asked)
    }

    /// The same for a service's change that has a condition. The proviso must [suit](Proviso::suits) it.
    pub fn write_with(
        &self,
        change: Change,
        proviso: Proviso,
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        let submit = |State { session, moves, .. }: &mut State| {
            moves.release(change.id, session);
            check_size(&change.edit)?;
            session.submit_with(change, proviso)
        };
        let asked = self.ask(submit, |state| &mut state.writes);
        answer(Arc::clone(&self.shared), asked)
    }

    /// Makes an object whose id is not in use.
    pub fn create(
        &self,
        id: ObjectId,
        pose: Pose,
        data: &[u8],
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        self.edit(id, Edit::Create(pose, data.into()))
    }

    /// Makes an object that hangs from `parent`. The place in its `pose` is an [`Offset`](crate::Offset).
    pub fn create_child(
        &self,
        id: ObjectId,
        parent: ObjectId,
        pose: Pose,
        data: &[u8],
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        self.edit(id, Edit::Create(pose, Data::from(data).with_parent(Some(parent))))
    }

    /// Sets some of an object's fields.
    pub fn update(
        &self,
        id: ObjectId,
        patch: Patch,
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        self.edit(id, Edit::Update(patch))
    }

    /// Moves an object or an avatar, by a step or across the world.
    pub fn move_to(
        &self,
        id: ObjectId,
        place: Place,
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        self.update(id, Patch { place: Some(place), ..Patch::default() })
    }

    /// Moves and perhaps turns something that is moved again and again, such as an avatar.
    ///
    /// While 16 such moves of one object await their answers, the next is held back, and a later
    /// one replaces it. So a slow cluster is sent fewer, and has no backlog of them to work off.
    /// A move that was replaced resolves to `None`. If it turned the object, that is kept.
    pub fn move_latest(
        &self,
        id: ObjectId,
        place: Place,
        rotation: Option<Rotation>,
    ) -> impl Future<Output = Result<Option<Version>, Error>> + use<> {
        let patch = Patch { place: Some(place), rotation, ..Patch::default() };
        let ((caller, answer), shared) = (oneshot::channel(), Arc::clone(&self.shared));
        shared.act(|state| {
            state.prepare_change(id, Some(place));
            state.moves.push(id, patch, caller, &mut state.session);
        });
        async move { shared.answer(answer).await }
    }

    /// Sets some of an object's properties, and clears those of them whose value is empty.
    pub fn set_properties(
        &self,
        id: ObjectId,
        values: &[(u8, &[u8])],
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        self.update(id, Patch::of_properties(values.iter().copied()))
    }

    /// Sends `payload` to those who see the object, and are within the radius if there is one.
    /// It resolves to the version that the object was at.
    pub fn emit(
        &self,
        id: ObjectId,
        payload: &[u8],
        radius_mm: Option<u32>,
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        self.edit(
            id,
            Edit::Emit(Emission { payload: payload.into(), radius_mm, tenure: None }.into()),
        )
    }

    /// Puts an object or an avatar on a layer.
    pub fn set_layer(
        &self,
        id: ObjectId,
        layer: Layer,
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        self.update(id, ExtrasPatch { layer: Some(layer), ..ExtrasPatch::default() }.into())
    }

    /// Gives this viewer a coarser threshold than the world's, or with `None` the world's again.
    pub fn set_threshold(
        &self,
        threshold: Option<Threshold>,
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        let extras = ExtrasPatch { threshold: Some(threshold), ..ExtrasPatch::default() };
        self.update(self.avatar.unwrap_or_default(), extras.into())
    }

    /// For a service: grants, revokes or withdraws a layer, for the viewer with this `avatar`.
    pub fn set_access(
        &self,
        avatar: ObjectId,
        access: Access,
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        self.update(avatar, ExtrasPatch { access: Some(access), ..ExtrasPatch::default() }.into())
    }

    /// For a service: gives control to a `holder`, offers it, or takes it back. It resolves to the
    /// new term.
    pub fn set_control(
        &self,
        id: ObjectId,
        holder: Option<ObjectId>,
        is_claimable: bool,
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        self.update_control(id, ControlChange::Set { holder, is_claimable }, Patch::default())
    }

    /// Takes control of a free object in the set. It resolves to the term that this begins.
    pub fn claim(&self, id: ObjectId) -> impl Future<Output = Result<Version, Error>> + use<> {
        let term = self.with_set(|set| set.get(id).map(|it| it.data.extras().control.term));
        self.update_control(
            id,
            ControlChange::Claim(self.tenure(term.unwrap_or_default())),
            Patch::default(),
        )
    }

    /// Sets some fields of an object, if this player still has the control that began with `term`.
    pub fn update_in_term(
        &self,
        id: ObjectId,
        term: Version,
        patch: Patch,
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        self.update_control(id, ControlChange::Use(self.tenure(term)), patch)
    }

    /// Emits an event from an object, if this player still has the control that began with `term`.
    pub fn emit_in_term(
        &self,
        id: ObjectId,
        term: Version,
        emission: Emission,
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        self.edit(id, Edit::Emit(Emission { tenure: Some(self.tenure(term)), ..emission }.into()))
    }

    /// Gives up the control that began with `term`.
    pub fn release(
        &self,
        id: ObjectId,
        term: Version,
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        self.update_control(id, ControlChange::Release(self.tenure(term)), Patch::default())
    }

    /// Deletes an object and all that hangs from it, but for avatars and what they carry.
    pub fn delete_with_children(
        &self,
        id: ObjectId,
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        self.edit(id, Edit::DeleteWithChildren)
    }

    /// Deletes an object. Its children stay where they are.
    pub fn delete(&self, id: ObjectId) -> impl Future<Output = Result<Version, Error>> + use<> {
        self.edit(id, Edit::Delete)
    }

    /// Reads one object, no older than any change that was acknowledged before this call.
    pub fn read(&self, id: ObjectId) -> impl Future<Output = Result<Object, Error>> + use<> {
        let answer = self.reading(id);
        async move { Ok(answer.await?.result?) }
    }

    pub(super) fn reading(
        &self,
        id: ObjectId,
    ) -> impl Future<Output = Result<Reading, Error>> + use<> {
        let asked = self.ask(|state| state.session.read(id), |state| &mut state.reads);
        answer(Arc::clone(&self.shared), asked)
    }

    /// For a service or an operator: the layers that are revoked for an avatar, logged in or not.
    pub fn revocations(
        &self,
        avatar: ObjectId,
    ) -> impl Future<Output = Result<Layers, Error>> + use<> {
        let answer = self.reading(avatar);
        async move {
            let Reading { result, revoked, .. } = answer.await?;
            match (result, revoked) {
                (_, Some(revoked)) => Ok(revoked),
                // It is a player who asks.
                (Ok(_) | Err(Refusal::UnknownId), None) => Err(Refusal::Forbidden.into()),
                (Err(refusal), None) => Err(refusal.into()),
            }
        }
    }

    /// Reads all that one region stores.
    pub fn scan(&self, region: RegionId) -> impl Future<Output = Result<Box<Scan>, Error>> + use<> {
        let asked = self.ask(|state| state.session.scan(region), |state| &mut state.scans);
        answer(Arc::clone(&self.shared), asked)
    }

    /// Takes one step of reading the whole world as it was at one instant. Only a read goes to `region`.
    ///
    /// A server that knows nothing of cuts answers `None`.
    pub fn cut(
        &self,
        region: RegionId,
        request: CutRequest,
    ) -> impl Future<Output = Result<Option<CutAnswer>, Error>> + use<> {
        let asked = self.ask(|state| state.session.cut(region, request), |state| &mut state.scans);
        let answer = answer(Arc::clone(&self.shared), asked);
        async move { Ok(answer.await?.cut) }
    }

    /// Sets any parcel or ban. It resolves once every region that keeps it has saved it.
    pub fn rule(&self, ruling: Ruling) -> impl Future<Output = Result<(), Error>> + use<> {
        self.rule_unless(ruling, None)
    }

    /// The same, but whatever has been ruled on that area or account [since a cut](meridian_world::CutPage::ruled_until) stays.
    pub fn rule_unless(
        &self,
        ruling: Ruling,
        ruled_after: Option<Stamp>,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        let asked = self
            .ask(|state| state.session.rule_unless(ruling, ruled_after), |state| &mut state.scans);
        let answer = answer(Arc::clone(&self.shared), asked);
        async move { answer.await.map(drop) }
    }

    /// Starts a queue of news. It begins with an enter for each object already in the set.
    /// Then come the viewer's settings and private properties, if it has any, and any messages and calls that found no listener.
    pub fn listen(&self) -> Listener {
        let State { session, audience, .. } = &mut *self.shared.lock();
        let listener = audience.join(
            session.set(),
            session.private_properties(),
            Arc::clone(&self.shared.changed),
        );
        if let Some(error) = session.end() {
            audience.end(error);
        }
        listener
    }

    /// Has the client ask its observer again for [`Observer::untaken_frames`].
    pub fn note_progress(&self) {
        self.shared.changed.notify_one();
    }

    /// For an observer that [confirms moves](Observer::confirms_moves): its game knows of one more.
    pub fn confirm_move(&self) {
        self.shared.act(|state| state.displacement.confirm());
    }

    /// Looks at what the viewer sees now. Frames wait for `look`, which must not call the client.
    pub fn with_set<T>(&self, look: impl FnOnce(&Set) -> T) -> T {
        let state = &mut *self.shared.lock();
        state.audience.note_look();
        look(state.session.set())
    }

    /// An object's size, and its place and rotation in the world, if it is in the set.
    pub fn world_pose(&self, id: ObjectId) -> Option<Pose> {
        let land = self.shared.lock().session.world()?.land;
        self.with_set(|set| set.world_pose(id, &land))
    }

    /// Reads an object, then its parent, and so on up to its root. Each is from its own moment.
    pub async fn read_with_ancestors(&self, id: ObjectId) -> Result<Vec<Object>, Error> {
        let mut chain = vec![self.read(id).await?];
        while let Some(parent) = chain.last().and_then(|it| it.data.parent()) {
            match self.read(parent).await {
                Ok(parent) if chain.len() <= MAX_GROUP_DEPTH => chain.push(parent),
                // The group has changed meanwhile.
                Ok(_) | Err(Error::Refused(Refusal::UnknownId)) => {
                    chain = vec![self.read(id).await?]
                }
                Err(error) => return Err(error),
            }
        }
        Ok(chain)
    }

    /// The land, the threshold and the grace period.
    pub fn world(&self) -> World {
        self.shared.lock().session.world().expect("a client has been welcomed").clone()
    }

    /// The cluster's logical clock as the client first connected, for an import's [provisos](Proviso).
    pub fn greeted_at(&self) -> Option<Stamp> {
        self.shared.lock().session.greeted_at
    }

    /// Whether the server knows all of an import's [provisos](Proviso). The last of them came with whole cuts.
    pub fn server_checks_imports(&self) -> bool {
        self.shared.lock().session.features.has(meridian_protocol::Features::WHOLE_CUTS)
    }

    /// The address of the server in use, unless the client is between servers.
    pub fn server(&self) -> Option<String> {
        self.shared.lock().session.url().map(str::to_owned)
    }

    /// Changes the most that this viewer wants to be sent. 0 means the server's default.
    pub fn set_budget(&self, bytes_per_s: u32) {
        self.shared.act(|state| state.session.set_budget(bytes_per_s));
    }

    /// Changes whether all of the budget is spent in a crowd, on fresher distant objects.
    pub fn set_spends_budget(&self, spends: bool) {
        self.shared.act(|state| state.session.set_spends_budget(spends));
    }

    /// Changes whether all but the 50 nearest and the featured objects are updated only twice a second.
    pub fn set_less_detail(&self, less_detail: bool) {
        self.shared.act(|state| state.session.set_less_detail(less_detail));
    }

    /// Changes [`Config::frames_per_s`].
    pub fn set_frame_rate(&self, frames_per_s: u32) {
        self.shared.act(|state| state.session.set_frame_rate(frames_per_s));
    }

    /// Replaces the token with a newer one that has the same claims, before the old one expires.
    pub fn set_token(&self, token: String) {
        self.shared.act(|state| state.session.set_token(token));
    }

    fn tenure(&self, term: Version) -> Tenure {
        Tenure { avatar: self.avatar.unwrap_or_default(), term }
    }

    fn update_control(
        &self,
        id: ObjectId,
        control: ControlChange,
        mut patch: Patch,
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        patch.extras.get_or_insert_default().control = Some(control);
        self.update(id, patch)
    }

    fn edit(
        &self,
        id: ObjectId,
        edit: Edit,
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        self.write(Change { id, edit, expected: None })
    }

    pub(super) fn ask<T, E>(
        &self,
        request: impl FnOnce(&mut State) -> Result<u64, Error>,
        waiting: fn(&mut State) -> &mut Waiting<T, E>,
    ) -> Asked<T, E> {
        self.shared.ask(request, waiting)
    }
}

impl Shared {
    pub fn ask<T, E>(
        &self,
        request: impl FnOnce(&mut State) -> Result<u64, Error>,
        waiting: fn(&mut State) -> &mut Waiting<T, E>,
    ) -> Asked<T, E> {
        self.act(|state| {
            let number = request(state)?;
            let (caller, answer) = oneshot::channel();
            waiting(state).insert(number, caller);
            Ok(answer)
        })
    }
}

/// A change that is far too large would cost the session, and not only be refused.
fn check_size(edit: &Edit) -> Result<(), Refusal> {
    if edit.data().is_some_and(|data| data.len() > MAX_DATA_BYTES) {
        return Err(Refusal::DataTooLong);
    } else if let Edit::Create(_, data) | Edit::Login(_, data) = edit {
        data.extras().settings.layers.validate(MAX_LAYERS)?;
    }
    owner_in(edit).map_or(Ok(()), check_name)?;
    edit.outfit().map_or(Ok(()), Outfit::validate)?;
    edit.properties().into_iter().chain(edit.private()).try_for_each(Properties::validate)
}

type Asked<T, E> = Result<oneshot::Receiver<Result<T, E>>, Error>;

pub(super) async fn answer<T, E>(shared: Arc<Shared>, asked: Asked<T, E>) -> Result<T, Error>
where
    Error: From<E>,
{
    shared.answer(asked?).await
}

impl Drop for Client {
    fn drop(&mut self) {
        self.shared.stop();
    }
}
