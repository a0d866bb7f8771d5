// Private properties, conditions on values, deals, and players who are logged out.

using System;
using Meridian;
using static Test;

static class Economy
{
    const ulong Ada = 1, Bob = 2, Sword = 10;
    const byte Gold = 63;
    static readonly Place Here = new Place(100000, 100000, 0);
    static Client service, ada, bob;

    public static void Run()
    {
        service = Open();
        APlayerThatIsLoggedOut();
        ada = Open(new Change { Id = Ada, Place = Here, SizeMm = 1800 }, "ADA");
        bob = Open(new Change { Id = Bob, Place = Here, SizeMm = 1800 }, "BOB");
        APurchase();
        AnOwnerAndALock();
        ATrade();
    }

    /// <summary>What an answer says, taken while its object is still lent.</summary>
    public static T Await<T>(Action<Action<Answer>> request, Func<Answer, T> take)
    {
        bool isAnswered = false;
        T taken = default(T);
        request(it => { taken = take(it); isAnswered = true; });
        Until(() => isAnswered, 0);
        return taken;
    }

    public static Status StatusOf(Action<Action<Answer>> request) => Await(request, it => it.Status);
    static string GoldOf(ulong avatar) => Await(then => service.ReadAvatar(avatar, then), it => Text(it.Object.PrivateProperty(Gold)));
    static Property[] Purse(string gold) => new[] { new Property(Gold, Bytes(gold)) };

    static Change Payment(ulong avatar, string before, string after)
    {
        return new Change { Id = avatar, IsForAvatar = true, PrivateProperties = Purse(after), Expected = { PrivateProperties = Purse(before) } };
    }

    static void APlayerThatIsLoggedOut()
    {
        Check(GoldOf(Ada) == "");
        Check(StatusOf(then => service.Update(Payment(Ada, "", "20"), then)) == Status.Ok);
        Check(StatusOf(then => service.Update(Payment(Ada, "", "99"), then)) == Status.WrongValue);
        Check(GoldOf(Ada) == "20" && Await(then => service.ReadAvatar(Ada, then), it => it.Object.Version) == 0);
    }

    static void APurchase()
    {
        Until(() => Text(ada.PrivateProperty(Gold)) == "20" && bob.Sees(Ada));
        ulong changed = 0;
        ada.PrivatePropertiesChanged += bits => changed = bits;
        Check(StatusOf(then => service.Update(Payment(Ada, "20", "15"), then)) == Status.Ok);
        Until(() => changed == 1ul << Gold);
        Check(Text(ada.PrivateProperty(Gold)) == "15" && GoldOf(Ada) == "15");
        Check(bob.PrivateProperty(Gold).IsEmpty);
        Check(Await(then => bob.Read(Ada, then), it => it.Object.Rules.PrivatePropertyMask) == 0);
        Check(StatusOf(then => ada.Update(new Change { Id = Ada, PrivateProperties = Purse("99") }, then)) == Status.Forbidden);
    }

    static void ATrade()
    {
        Change[] parts = { Payment(Ada, "15", "20"), Payment(Bob, "", "-5"), new Change { Id = Sword, Owner = "bob", Expected = { Owner = "eve" } } };
        Check(Await(then => service.Transact("first", parts, then), it => it.Status == Status.WrongValue && it.Part == Sword));
        parts[2].Expected.Owner = "ada";
        Check(StatusOf(then => service.Transact("first", parts, then)) == Status.WrongValue);
        Check(StatusOf(then => bob.Transact("second", parts, then)) == Status.Forbidden);
        Check(StatusOf(then => service.Transact("second", parts, then)) == Status.Ok);
        Check(StatusOf(then => service.Transact("second", parts, then)) == Status.Ok);
        Check(GoldOf(Ada) == "20" && GoldOf(Bob) == "-5");
        Check(Await(then => service.Read(Sword, then), it => it.Object.Rules.Owner) == "bob");
    }

    static void AnOwnerAndALock()
    {
        var sword = new Change { Id = Sword, Place = Here, SizeMm = 900, Owner = "ada", Reserved = new Reserved { Deletion = true }, PrivateProperties = Purse("7") };
        Check(StatusOf(then => service.Create(sword, then)) == Status.Ok);
        Check(Await(then => ada.Read(Sword, then), it => it.Object.Rules.Reserved.Deletion && Text(it.Object.PrivateProperty(Gold)) == "7"));
        Check(StatusOf(then => service.ReadAvatar(Sword, then)) == Status.WrongKind);
        Check(StatusOf(then => ada.Delete(new Change { Id = Sword }, then)) == Status.Reserved);
        Check(StatusOf(then => service.Delete(new Change { Id = Sword, Expected = { Owner = "" } }, then)) == Status.WrongValue);
    }
}
