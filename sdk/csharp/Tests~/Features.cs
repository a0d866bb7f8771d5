// Every part of the protocol, over TLS, as a service and as players.

using System;
using System.Collections.Generic;
using System.Linq;
using Meridian;
using static Test;

static class Features
{
    const ulong Ada = 1, Bob = 2, Cup = 10, Door = 100, Cart = 101, Lamp = 102, Watcher = 103;
    static readonly Place Here = new Place(100000, 100000, 0);
    static Client service, ada, bob;

    public static void Run()
    {
        service = Open();
        ada = Open(new Change { Id = Ada, Place = Here, SizeMm = 1800 }, "ADA");
        bob = Open(new Change { Id = Bob, Place = new Place(101000, 100000, 0), SizeMm = 1800 }, "BOB");
        Until(() => ada.Sees(Bob) && bob.Sees(Ada));
        ObjectsAndProperties();
        Events();
        CallsAndMessages();
        LayersAndThresholds();
        Control();
        Attachments();
        CamerasAndSubscriptions();
        HandlersThatMisbehave();
        OutfitsAndRules();
        Endings();
    }

    static Answer Await(Action<Action<Answer>> request)
    {
        Answer? answer = null;
        request(it => answer = it);
        Until(() => answer.HasValue, 0);
        return answer.Value;
    }

    static ulong Make(Func<Change, Action<Answer>, ulong> verb, Change change, Status expected = Status.Ok)
    {
        Answer answer = Await(then => verb(change, then));
        if (answer.Status != expected) throw new Exception($"{answer.Status} for {change.Id}: {answer.Message}");
        return answer.Version;
    }

    static void CallsAndMessages()
    {
        Check(Await(then => ada.Call(new byte[0], then)).Status == Status.NoListener);
        Call call = default(Call);
        service.Called += it => service.Reply((call = it).Id, Bytes("sold"));
        service.SetTakesCalls(true);
        Check(Text(Await(then => ada.Call(Bytes("hat"), then)).Payload) == "sold");
        Check(call.Avatar == Ada && Text(call.Payload) == "hat");
        var heard = new List<string>();
        ada.MessageReceived += it => heard.Add(Text(it));
        Check(Await(then => service.Send(call.Account, Bytes("one"), then)).Status == Status.Ok);
        Check(Await(then => service.Send(Ada, Bytes("two"), then)).Status == Status.Ok);
        Until(() => heard.SequenceEqual(new[] { "one", "two" }));
        Check(Await(then => bob.Send(Ada, Bytes("spam"), then)).Status == Status.NotAllowed);
    }

    static void ObjectsAndProperties()
    {
        Check(ada.World.Name == "town" && ada.World.Threshold == "0.02" && ada.Seen(Bob).IsAvatar);
        var properties = new[] { new Property(0, Bytes("red")), new Property(63, Bytes("full")) };
        Make(ada.Create, new Change { Id = Cup, Place = Here, SizeMm = 90, Data = Bytes("cüp"), Properties = properties });
        Until(() => ada.Sees(Cup));
        ulong changed = 0;
        ada.Updated += (it, mask) => changed |= mask;
        Make(ada.Update, new Change { Id = Cup, Rotation = new Rotation(1, 2, 3), Properties = new[] { new Property(63, default) } });
        Until(() => ada.Seen(Cup).Version == 2);
        WorldObject cup = ada.Seen(Cup);
        Check(changed == 1ul << 63 && cup.PropertyMask == 1 && cup.Rotation.roll == 3);
        Check(Text(cup.Data) == "cüp" && Text(cup.Property(0)) == "red" && cup.Property(63).IsEmpty);
        var all = new List<WorldObject>();
        ada.Objects.CopyTo(all);
        Check(all.Select(it => it.Id).OrderBy(id => id).SequenceEqual(new[] { Ada, Bob, Cup }));

        ada.Poll();
        Throws<InvalidOperationException>(() => Text(cup.Data));
        Check(cup.SizeMm == 90);
        Make(ada.Update, new Change { Id = Cup, ExpectedVersion = 1 }, Status.WrongVersion);
        Check(Throws<MeridianException>(() => ada.Create(new Change { Id = Cup })).Status == Status.InvalidArgument);
        Check(Await(then => ada.Read(Cup, then)).Object.Version == 2);
        Check(Await(then => ada.Read(Cup + 1, then)).Status == Status.UnknownId);

        byte[] nothing = null;
        ReadOnlyMemory<byte>? noMemory = null;
        Func<int> saved = () => Await(then => ada.Read(Cup, then)).Object.Data.Length;
        Make(ada.Update, new Change { Id = Cup, Data = nothing });
        Make(ada.Update, new Change { Id = Cup, Data = noMemory });
        Make(ada.Update, new Change { Id = Cup, Data = null });
        Check(saved() == 4);
        Make(ada.Update, new Change { Id = Cup, Data = ReadOnlyMemory<byte>.Empty });
        Check(saved() == 0);
        Check(Throws<MeridianException>(() => ada.Update(new Change { Id = Cup, Term = 2 })).Message.Contains("term"));
        Check(Throws<MeridianException>(() => ada.SetToken("cut\0short")).Message.Contains("token"));
    }

    static void Events()
    {
        var heard = new List<string>();
        ada.Emitted += (id, payload) => heard.Add($"{id} {Text(payload)}");
        Make(bob.Emit, new Change { Id = Bob, Data = Bytes("psst"), RadiusMm = 100 });
        Make(bob.Emit, new Change { Id = Bob, Data = Bytes("hello") });
        Until(() => heard.Count > 0);
        Check(heard.Single() == "2 hello");

        uint dropped = 0;
        ada.Dropped += count => dropped += count;
        ada.SetLessDetail(true);
        ada.SetBudget(2000);
        for (; dropped == 0; Play(50)) service.Emit(new Change { Id = Bob, Data = new byte[1024] });
        ada.SetBudget(0);
    }

    static void LayersAndThresholds()
    {
        string settings = "";
        ada.SettingsChanged += (threshold, layers) => settings = $"{threshold}/{string.Join(",", layers)}";
        Make(service.Create, new Change { Id = Door, Place = new Place(150000, 100000, 0), SizeMm = 2000, Layer = 7 });
        Make(service.Update, new Change { Id = Ada, Access = AccessVerb.Grant, AccessLayer = 7 });
        Until(() => ada.Seen(Door).Layer == 7);
        Make(ada.Update, new Change { Id = Ada, Threshold = "0.1" });
        Until(() => !ada.Sees(Door));
        Check(settings == "0.1/7");
        Make(ada.Update, new Change { Id = Ada, Threshold = "" });
        Make(service.Update, new Change { Id = Ada, Access = AccessVerb.Revoke, AccessLayer = 7 });
        Until(() => settings == "/");
        Scan scan = Await(then => service.Scan(0, then)).Scan;
        Check(scan.Owned.Length == 4 && scan.Revocations.Single().layer == 7);
    }

    static void Control()
    {
        Make(service.Create, new Change { Id = Cart, Place = Here, SizeMm = 4000, Control = ControlVerb.SetClaimable });
        Until(() => ada.Seen(Cart).IsClaimable);
        ulong term = Make(ada.Update, new Change { Id = Cart, Control = ControlVerb.Claim, Term = ada.Seen(Cart).Term });
        Until(() => ada.Seen(Cart).Holder == Ada && bob.Seen(Cart).IsHeld);
        var push = new Change { Id = Cart, Place = Here, Control = ControlVerb.Use, Term = term };
        Make(ada.Update, push);
        Make(service.Update, new Change { Id = Cart, Control = ControlVerb.Set, Holder = Bob });
        Make(ada.Update, push, Status.NotInControl);
        Until(() => bob.Seen(Cart).Holder == Bob);
    }

    static void Attachments()
    {
        Make(service.Create, new Change { Id = Lamp, Parent = Cart, Offset = new Place(-2000, 0, 900), SizeMm = 900 });
        Until(() => ada.Seen(Lamp).Parent == Cart);
        // The cart drives off and turns north. At every poll the lamp is drawn 2 m behind it.
        service.MoveLatest(Cart, new Place(105000, 100000, 0), new Rotation(16384));
        DrawPose[] poses = null;
        Until(() =>
        {
            Check(ada.Objects.TryGetDrawPose(Cart, out DrawPose cart));
            int count = ada.Objects.GetDrawPoses(ref poses);
            DrawPose lamp = poses.Take(count).Single(it => it.id == Lamp);
            double yaw = 2 * Math.Atan2(cart.qz, cart.qw);
            Check(Math.Abs(cart.x - 2000 * Math.Cos(yaw) - lamp.x) + Math.Abs(cart.y - 2000 * Math.Sin(yaw) - lamp.y) < 1);
            return cart.x == 105000;
        });
        Check(ada.Objects.TryGetWorldPose(Lamp, out ExactPose exact) && exact.place.y == 98000);
        Make(service.Update, new Change { Id = Lamp, Parent = 0 });
        Until(() => ada.Seen(Lamp).Place.y == 98000);
        Make(service.Update, new Change { Id = Lamp, Parent = Cart });
        Make(service.DeleteWithChildren, new Change { Id = Cart });
        Until(() => !ada.Sees(Lamp));
    }

    static void CamerasAndSubscriptions()
    {
        Client camera = Open(new Change { Id = Watcher + 1, Place = Here, SizeMm = 1, Layer = Change.CameraLayer, SeenLayers = new uint[] { 7 } });
        Client watcher = Open(new Change { Id = Watcher, Area = new Area(140000, 0, 200000, 200000) });
        Until(() => camera.Sees(Door) && watcher.Sees(Door));
        Make(watcher.Update, new Change { Id = Watcher, Area = new Area(0, 0, 120000, 120000) });
        Until(() => watcher.Sees(Cup) && !watcher.Sees(Door));
        Area? area = null;
        service.Read(Watcher, it => area = it.Object.Area);
        Until(() => area?.max_x == 120000);
        Close(camera);
        Close(watcher);
    }

    static void HandlersThatMisbehave()
    {
        Client client = Open(new Change { Id = Watcher + 2, Place = Here, SizeMm = 1800 });
        var entered = new List<ulong>();
        client.Entered += it =>
        {
            entered.Add(it.Id);
            client.Poll();
        };
        // Each enter throws, and none is lost by that.
        while (entered.Count < 4) Throws<InvalidOperationException>(() => Until(() => false, 0));
        Check(entered.Distinct().Count() == 4);

        string data = null;
        client.Updated += (it, _) =>
        {
            Close(client);
            data = Text(it.Data);
        };
        ada.Update(new Change { Id = Cup, Data = Bytes("last") });
        Until(() => data == "last");
        Throws<ObjectDisposedException>(() => client.Read(Cup));
    }

    static void OutfitsAndRules()
    {
        const ulong Sword = Cup + 2;
        var hat = new Garment { Slot = 39, Offset = new Place(0, -5, 900), SizeMm = 300, Data = Bytes("hat") };
        Client eve = Open(new Change { Id = 3, Place = Here, SizeMm = 1800, Outfit = new[] { hat } }, "EVE");
        Until(() => bob.Sees(3));
        Garment worn = bob.Seen(3).CopyOutfit().Single();
        Check(worn.Slot == 39 && worn.Offset.y == -5 && Text(worn.Data.Span) == "hat");

        var reserved = new Reserved { Size = true, Properties = 1ul << 63 };
        Make(service.Create, new Change { Id = Sword, Place = Here, SizeMm = 900, Owner = "bob", Reserved = reserved });
        Make(ada.Update, new Change { Id = Sword }, Status.NotOwner);
        Make(bob.Update, new Change { Id = Sword, SizeMm = 1 }, Status.Reserved);
        Rules? rules = null;
        service.Read(Sword, it => rules = it.Object.Rules);
        Until(() => rules.HasValue);
        Check(rules.Value.Owner == "bob" && rules.Value.Reserved.Equals(reserved));

        var plot = new Area(90000, 90000, 95000, 95000);
        var trespass = new Change { Id = Sword, Place = new Place(91000, 91000, 0) };
        Check(Await(then => service.SetParcel(plot, new[] { "ada" }, then)).Status == Status.Ok);
        Make(bob.Update, trespass, Status.OnParcel);
        Check(Await(then => service.FreeParcel(plot, then)).Status == Status.Ok);
        Make(bob.Update, trespass);

        Place? moved = null;
        bob.Moved += it => moved = it.Place;
        bob.Updated += (it, _) => { if (it.Id == Bob && it.Place.x == 91000 && moved == null) bob.MoveLatest(Bob, Here, null, step => Check(step.Status == Status.Moved)); };
        Make(service.Update, new Change { Id = Bob, Place = trespass.Place, Movement = new Movement { TopSpeedMmPerS = 0 } });
        Until(() => moved?.x == 91000);
        Make(bob.Update, new Change { Id = Bob, Place = Here }, Status.TooFast);

        service.Ban("eve", DateTimeOffset.MaxValue, "cheating");
        Until(() => eve.End?.Status == Status.ClosedBanned);
    }

    static void Endings()
    {
        Client stranger = Open(null, "NO_TOKEN");
        Check(Await(then => stranger.Read(Cup, then)).Status == Status.Ended);
        Check(stranger.End.Status == Status.ClosedUnauthenticated);

        Client quitter = Open(null, "NO_TOKEN");
        int calls = 0;
        for (int i = 0; i < 3; i++) quitter.Read(Cup, _ => { calls++; Close(quitter); });
        quitter.Ended += _ => calls++;
        Until(() => calls > 0);
        Check(calls == 1);

        Status? end = null;
        bob.Ended += why => end = why.Status;
        bob.SetToken("forged");
        Until(() => end == Status.ClosedUnauthenticated);

        Check(Await(then => ada.LogOut(then)).Status == Status.Ok);
        Until(() => ada.End?.Status == Status.ClosedAvatarGone);
        Check(Throws<MeridianException>(() => ada.Read(Cup)).Status == Status.Ended);
    }
}
