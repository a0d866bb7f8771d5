using System;
using System.Collections.Generic;

namespace Meridian
{
    /// <summary>Hears an emitted event. The payload is lent for the length of the call.</summary>
    public delegate void EmittedHandler(ulong id, ReadOnlySpan<byte> payload);

    /// <summary>A player's call, as a service gets it.</summary>
    public struct Call
    {
        /// <summary>What to name in the reply.</summary>
        public ulong Id;
        /// <summary>The subject of the caller's token. It is empty in a world without tokens.</summary>
        public string Account;
        /// <summary>The avatar that the caller views from, or 0.</summary>
        public ulong Avatar;
        public byte[] Payload;
    }

    /// <summary>
    /// One session with a cluster, which outlives any one server. Use it from one thread, and call
    /// <see cref="Poll"/> from the game's loop: all events and callbacks run inside that. No method
    /// waits for the network. Each request returns the number that its answer will have.
    /// </summary>
    public sealed unsafe partial class Client : IDisposable
    {
        /// <summary>The number under which the login in the options is answered.</summary>
        public const ulong LoginRequest = Native.LOGIN_REQUEST;

        readonly Handle handle;
        readonly Marshaller marshaller = new Marshaller();
        readonly Dictionary<ulong, Action<Answer>> callbacks = new Dictionary<ulong, Action<Answer>>();
        NativeEvent* nextEvent;
        int eventsLeft;
        bool isPolling, isDisposed;

        /// <summary>Starts to connect. Requests may be made at once.</summary>
        public Client(Options options)
        {
            if (options == null) throw new ArgumentNullException(nameof(options));
            try { handle = new Handle(marshaller.Copy(options)); }
            finally { marshaller.Free(); }
            Objects = new ObjectSet(handle);
        }

        /// <summary>An object came into view.</summary>
        public event Action<WorldObject> Entered;
        /// <summary>An object has a newer version. The number has a bit for each property that differs.</summary>
        public event Action<WorldObject, ulong> Updated;
        /// <summary>An object, given as it last was, went out of view or was deleted.</summary>
        public event Action<WorldObject> Left;
        public event EmittedHandler Emitted;
        /// <summary>A player calls this service, and awaits a <see cref="Reply"/>.</summary>
        public event Action<Call> Called;
        /// <summary>A service has sent this player a message.</summary>
        public event Action<byte[]> MessageReceived;
        /// <summary>The avatar's private properties have changed. The number has a bit for each that differs.</summary>
        public event Action<ulong> PrivatePropertiesChanged;
        /// <summary>So many emitted events were left out, the farthest first, to keep to the budget.</summary>
        public event Action<uint> Dropped;
        /// <summary>The viewer's own threshold, or empty for the world's, and the private layers that it sees.</summary>
        public event Action<string, uint[]> SettingsChanged;
        /// <summary>Ends a frame, which was seen from this version of the avatar.</summary>
        public event Action<ulong> FrameEnded;
        /// <summary>Polls were too seldom, so frames were skipped. What follows brings the set up to date.</summary>
        public event Action Skipped;
        /// <summary>A request that was given no callback has its answer.</summary>
        public event Action<Answer> Answered;
        /// <summary>The server at this address has taken the session.</summary>
        public event Action<string> Connected;
        /// <summary>The server is gone or silent. The set is kept, and grows old until another takes over.</summary>
        public event Action Lost;
        /// <summary>A server would not serve the session for now. The client tries again after this long.</summary>
        public event Action<Status, TimeSpan> TurnedAway;
        /// <summary>Whether distant objects are being slowed to fit the budget.</summary>
        public event Action<bool> Throttled;
        /// <summary>Whether the server has stopped reading this session's changes for now.</summary>
        public event Action<bool> PushedBack;
        /// <summary>These regions have lost their majority. Changes wait for them.</summary>
        public event Action<uint[]> RegionsStopped;
        /// <summary>A service has moved the avatar, which is now so. Moves from before this poll are refused with Moved.</summary>
        public event Action<WorldObject> Moved;
        /// <summary>The session is over, and requests now throw. A logout ends with ClosedAvatarGone, or with Ended if there was no avatar.</summary>
        public event Action<MeridianException> Ended;

        public ObjectSet Objects { get; }
        /// <summary>Null until the first <see cref="Connected"/>.</summary>
        public World World { get; private set; }
        /// <summary>Why the session is over, or null while it goes on.</summary>
        public MeridianException End { get; private set; }

        /// <summary>
        /// Brings the set up to date, and raises the events since the last poll. If a handler throws,
        /// the next poll goes on from the event after that one.
        /// </summary>
        public void Poll()
        {
            if (isPolling) throw new InvalidOperationException("A handler may not call Poll.");
            if (isDisposed) throw new ObjectDisposedException(nameof(Client));
            if (eventsLeft == 0) eventsLeft = handle.Poll(out nextEvent);
            isPolling = true;
            try
            {
                while (eventsLeft > 0 && !isDisposed)
                {
                    if (nextEvent->kind == EventKind.Ended) AbandonCallbacks(nextEvent);
                    eventsLeft--;
                    if (!isDisposed) Raise(nextEvent++);
                }
            }
            finally
            {
                isPolling = false;
                if (isDisposed) handle.Dispose();
            }
        }

        /// <summary>One of the avatar's private properties, which is empty if it has none with this number. It is lent until the next poll.</summary>
        public ReadOnlySpan<byte> PrivateProperty(byte number)
        {
            NativeBytes value;
            handle.Check(Native.meridian_own_private_property(handle.Pointer, number, &value));
            return Marshaller.Span(value);
        }

        /// <summary>Makes an object. It needs a size, and either a place or a parent and an offset.</summary>
        public ulong Create(Change change, Action<Answer> then = null) => Submit(Verb.Create, change, then);

        /// <summary>Sets the fields that are given. Changes to one object are made in the order of the calls.</summary>
        public ulong Update(Change change, Action<Answer> then = null) => Submit(Verb.Update, change, then);

        /// <summary>Deletes an object. Its children stay where they are.</summary>
        public ulong Delete(Change change, Action<Answer> then = null) => Submit(Verb.Delete, change, then);

        /// <summary>Also deletes all that hangs from it, but for avatars and what they carry.</summary>
        public ulong DeleteWithChildren(Change change, Action<Answer> then = null) => Submit(Verb.DeleteWithChildren, change, then);

        /// <summary>Sends the change's data to the object's viewers, as an event.</summary>
        public ulong Emit(Change change, Action<Answer> then = null) => Submit(Verb.Emit, change, then);

        /// <summary>Deletes the avatar, if there is one, and ends the session. Go on polling until it has ended.</summary>
        public ulong LogOut(Action<Answer> then = null)
        {
            ulong request;
            handle.Check(Native.meridian_log_out(handle.Pointer, &request));
            return Await(request, then);
        }

        /// <summary>
        /// Moves something that moves all the time, such as an avatar. While 16 of its moves await
        /// answers, each further one replaces the last, which is answered with Replaced.
        /// </summary>
        public ulong MoveLatest(ulong id, Place place, Rotation? rotation = null, Action<Answer> then = null)
        {
            ulong request;
            Rotation turn = rotation.GetValueOrDefault();
            handle.Check(Native.meridian_move_latest(handle.Pointer, id, &place, rotation.HasValue ? &turn : null, &request));
            return Await(request, then);
        }

        /// <summary>Asks for one object, no older than any change that was acknowledged before this call.</summary>
        public ulong Read(ulong id, Action<Answer> then = null)
        {
            ulong request;
            handle.Check(Native.meridian_read(handle.Pointer, id, &request));
            return Await(request, then);
        }

        /// <summary>
        /// For a service or an operator: asks for an avatar, logged in or not. One that is logged out has
        /// the version 0, and only what is saved for its next login, which may be nothing.
        /// </summary>
        public ulong ReadAvatar(ulong id, Action<Answer> then = null)
        {
            ulong request;
            handle.Check(Native.meridian_read_avatar(handle.Pointer, id, &request));
            return Await(request, then);
        }

        /// <summary>Asks for all that one region stores. Regions are counted row by row from 0.</summary>
        public ulong Scan(uint region, Action<Answer> then = null)
        {
            ulong request;
            handle.Check(Native.meridian_scan(handle.Pointer, region, &request));
            return Await(request, then);
        }

        /// <summary>For a service or an operator: asks for the objects that pass a filter. They come in order of id, in the answer's <c>Scan.Owned</c>.</summary>
        public ulong Find(Filter filter, Action<Answer> then = null)
        {
            ulong request;
            try
            {
                NativeFilter native = filter.ToNative();
                if (filter.Owner != null) native.owner = marshaller.Copy(filter.Owner, "the owner");
                handle.Check(Native.meridian_find(handle.Pointer, &native, &request));
            }
            finally { marshaller.Free(); }
            return Await(request, then);
        }

        /// <summary>
        /// For a service: makes all these updates, or none. One id has one outcome, which any later call for it
        /// is given too. A deal doesn't wait for earlier changes, so await those that it depends on.
        /// </summary>
        public ulong Transact(string dealId, Change[] parts, Action<Answer> then = null)
        {
            if (parts == null) throw new ArgumentNullException(nameof(parts));
            ulong request;
            try { handle.Check(Native.meridian_transact(handle.Pointer, marshaller.Copy(dealId, "the deal's id"), marshaller.Copy(parts), (UIntPtr)parts.Length, &request)); }
            finally { marshaller.Free(); }
            return Await(request, then);
        }

        /// <summary>For a service: reserves an area for these accounts, in place of any that the same area had.</summary>
        public ulong SetParcel(Area area, string[] accounts, Action<Answer> then = null)
        {
            if (accounts == null) throw new ArgumentNullException(nameof(accounts));
            ulong request;
            try { handle.Check(Native.meridian_set_parcel(handle.Pointer, &area, marshaller.Copy(accounts, "an account"), (UIntPtr)accounts.Length, &request)); }
            finally { marshaller.Free(); }
            return Await(request, then);
        }

        /// <summary>For a service: ends the parcel that has just this area.</summary>
        public ulong FreeParcel(Area area, Action<Answer> then = null)
        {
            ulong request;
            handle.Check(Native.meridian_free_parcel(handle.Pointer, &area, &request));
            return Await(request, then);
        }

        /// <summary>The same as <see cref="SetParcel"/>, for only what is seen on one layer.</summary>
        public ulong SetParcelOn(uint layer, Area area, string[] accounts, Action<Answer> then = null)
        {
            if (accounts == null) throw new ArgumentNullException(nameof(accounts));
            ulong request;
            try { handle.Check(Native.meridian_set_parcel_on(handle.Pointer, layer, &area, marshaller.Copy(accounts, "an account"), (UIntPtr)accounts.Length, &request)); }
            finally { marshaller.Free(); }
            return Await(request, then);
        }

        /// <summary>Ends such a parcel.</summary>
        public ulong FreeParcelOn(uint layer, Area area, Action<Answer> then = null)
        {
            ulong request;
            handle.Check(Native.meridian_free_parcel_on(handle.Pointer, layer, &area, &request));
            return Await(request, then);
        }

        /// <summary>For a service or an operator: keeps an account out until then. A time in the past lifts a ban.</summary>
        public ulong Ban(string account, DateTimeOffset until, string reason, Action<Answer> then = null)
        {
            ulong request, untilS = until <= DateTimeOffset.UtcNow ? 0 : (ulong)(until.ToUnixTimeMilliseconds() + 999) / 1000;
            try { handle.Check(Native.meridian_ban(handle.Pointer, marshaller.Copy(account, "the account"), untilS, marshaller.Copy(reason, "the reason"), &request)); }
            finally { marshaller.Free(); }
            return Await(request, then);
        }

        /// <summary>Calls the game's backend with up to 4,096 bytes. The answer's payload is one service's reply.</summary>
        public ulong Call(byte[] payload, Action<Answer> then = null)
        {
            ulong request;
            fixed (byte* bytes = payload) handle.Check(Native.meridian_call(handle.Pointer, bytes, LengthOf(payload), &request));
            return Await(request, then);
        }

        /// <summary>For a service: sends up to 4,096 bytes to the player with this account.</summary>
        public ulong Send(string account, byte[] payload, Action<Answer> then = null) => Send(account, 0, payload, then);

        /// <summary>For a service: sends up to 4,096 bytes to the player with this avatar.</summary>
        public ulong Send(ulong avatar, byte[] payload, Action<Answer> then = null) => Send(null, avatar, payload, then);

        /// <summary>For a service: begins or stops taking its share of the players' calls.</summary>
        public void SetTakesCalls(bool takesCalls) => handle.Check(Native.meridian_set_takes_calls(handle.Pointer, takesCalls));

        /// <summary>Answers a call with up to 4,096 bytes.</summary>
        public void Reply(ulong call, byte[] payload)
        {
            fixed (byte* bytes = payload) handle.Check(Native.meridian_reply(handle.Pointer, call, bytes, LengthOf(payload)));
        }

        /// <summary>The server's clock when it made the last frame polled, or 0. It may jump when another server takes the view over.</summary>
        public ulong ServerTimeMs
        {
            get
            {
                ulong timeMs;
                handle.Check(Native.meridian_server_time(handle.Pointer, &timeMs));
                return timeMs;
            }
        }

        /// <summary>Changes the most that this viewer wants to be sent. 0 means the server's default.</summary>
        public void SetBudget(uint bytesPerS) => handle.Check(Native.meridian_set_budget(handle.Pointer, bytesPerS));

        /// <summary>Changes whether all but the 50 nearest and the featured objects are updated only twice a second.</summary>
        public void SetLessDetail(bool lessDetail) => handle.Check(Native.meridian_set_less_detail(handle.Pointer, lessDetail));

        /// <summary>Asks for at least so many frames a second, up to 50, while anything in sight changes. 0 means the usual 10.</summary>
        public void SetFrameRate(uint framesPerS) => handle.Check(Native.meridian_set_frame_rate(handle.Pointer, framesPerS));

        /// <summary>Replaces the token with a newer one that has the same claims, before the old one expires.</summary>
        public void SetToken(string token)
        {
            try { handle.Check(Native.meridian_set_token(handle.Pointer, marshaller.Copy(token, "the token"))); }
            finally { marshaller.Free(); }
        }

        /// <summary>Disconnects, and calls nothing more. The avatar stays for the world's grace period.</summary>
        public void Dispose()
        {
            isDisposed = true;
            // A handler that calls this may still be reading what it was lent.
            if (!isPolling) handle.Dispose();
        }

        ulong Submit(Verb verb, Change change, Action<Answer> then)
        {
            ulong request;
            try
            {
                NativeChange native = marshaller.Copy(verb, change);
                handle.Check(Native.meridian_submit(handle.Pointer, &native, &request));
            }
            finally { marshaller.Free(); }
            return Await(request, then);
        }

        ulong Send(string account, ulong avatar, byte[] payload, Action<Answer> then)
        {
            ulong request;
            try
            {
                byte* name = marshaller.Copy(account, "the account");
                fixed (byte* bytes = payload) handle.Check(Native.meridian_send(handle.Pointer, name, avatar, bytes, LengthOf(payload), &request));
            }
            finally { marshaller.Free(); }
            return Await(request, then);
        }

        static UIntPtr LengthOf(byte[] payload)
        {
            if (payload == null) throw new ArgumentNullException(nameof(payload));
            return (UIntPtr)payload.Length;
        }

        ulong Await(ulong request, Action<Answer> then)
        {
            if (then != null) callbacks.Add(request, then);
            return request;
        }

        void Raise(NativeEvent* it)
        {
            switch (it->kind)
            {
                case EventKind.Enter: Entered?.Invoke(new WorldObject(&it->@object, handle)); break;
                case EventKind.Update: Updated?.Invoke(new WorldObject(&it->@object, handle), it->changed_properties); break;
                case EventKind.Leave: Left?.Invoke(new WorldObject(&it->@object, handle)); break;
                case EventKind.Emitted: Emitted?.Invoke(it->@object.id, Marshaller.Span(it->payload)); break;
                case EventKind.Called: Called?.Invoke(new Call { Id = it->request, Account = Marshaller.Text(it->text), Avatar = it->value, Payload = Marshaller.Span(it->payload).ToArray() }); break;
                case EventKind.Message: MessageReceived?.Invoke(Marshaller.Span(it->payload).ToArray()); break;
                case EventKind.PrivateProperties: PrivatePropertiesChanged?.Invoke(it->changed_properties); break;
                case EventKind.Dropped: Dropped?.Invoke((uint)it->value); break;
                case EventKind.Settings: SettingsChanged?.Invoke(Marshaller.Text(it->text), Numbers(it)); break;
                case EventKind.Frame: FrameEnded?.Invoke(it->value); break;
                case EventKind.Skipped: Skipped?.Invoke(); break;
                case EventKind.Answer: Resolve(new Answer(it, handle)); break;
                case EventKind.Lost: Lost?.Invoke(); break;
                case EventKind.TurnedAway: TurnedAway?.Invoke(it->status, TimeSpan.FromMilliseconds(it->value)); break;
                case EventKind.Throttled: Throttled?.Invoke(it->value != 0); break;
                case EventKind.PushedBack: PushedBack?.Invoke(it->value != 0); break;
                case EventKind.RegionsStopped: RegionsStopped?.Invoke(Numbers(it)); break;
                case EventKind.Moved: Moved?.Invoke(new WorldObject(&it->@object, handle)); break;
                case EventKind.Ended: Ended?.Invoke(End); break;
                case EventKind.Connected:
                    NativeWorld world;
                    handle.Check(Native.meridian_world(handle.Pointer, &world));
                    World = new World(world);
                    Connected?.Invoke(Marshaller.Text(it->text));
                    break;
            }
        }

        static uint[] Numbers(NativeEvent* it) => new Span<uint>(it->numbers, (int)it->number_count).ToArray();

        void Resolve(Answer answer)
        {
            Action<Answer> then;
            (callbacks.Remove(answer.Request, out then) ? then : Answered)?.Invoke(answer);
        }

        /// <summary>Tells each callback that no answer will come.</summary>
        void AbandonCallbacks(NativeEvent* end)
        {
            End = new MeridianException(end->status, Marshaller.Text(end->text));
            foreach (ulong request in new List<ulong>(callbacks.Keys))
                if (!isDisposed) Resolve(new Answer { Request = request, Status = Status.Ended, Message = End.Message });
        }
    }
}
