// Finding objects, pinned players, and parcels on one layer.

using System.Linq;
using Meridian;
using static Economy;
using static Test;

static class Instances
{
    const ulong Ada = 1, Lamp = 10;
    const uint Home = 9;

    public static void Run()
    {
        var here = new Place(100000, 100000, 0);
        var plot = new Area(90000, 90000, 110000, 110000);
        Client service = Open();
        System.Func<Filter, string> Find = filter => Await(then => service.Find(filter, then), it => string.Join(" ", it.Scan.Owned.Select(one => one.Id)));

        Check(StatusOf(then => service.Update(new Change { Id = Ada, Access = AccessVerb.Pin, AccessLayer = Home }, then)) == Status.Ok);
        Client ada = Open(new Change { Id = Ada, Place = here, SizeMm = 1800 }, "ADA");
        Until(() => ada.Sees(Ada));
        Check(StatusOf(then => service.Create(new Change { Id = Lamp, Place = here, SizeMm = 900, Owner = "ada", Layer = Home }, then)) == Status.Ok);

        ada.SetFrameRate(50);
        Check(Find(new Filter { Layer = Home, Area = plot }) == "1 10");
        Check(Find(new Filter { Owner = "ada" }) == "10" && Find(new Filter { FirstId = 1, LastId = 99 }) == "1");
        Check(StatusOf(then => service.Find(new Filter(), then)) == Status.BadFilter);

        var move = new Change { Id = Lamp, Place = new Place(101000, 100000, 0) };
        Check(StatusOf(then => service.SetParcelOn(Home, plot, new string[0], then)) == Status.Ok);
        Check(StatusOf(then => ada.Update(move, then)) == Status.OnParcel);
        Check(StatusOf(then => service.FreeParcelOn(Home, plot, then)) == Status.Ok);
        Check(StatusOf(then => ada.Update(move, then)) == Status.Ok);
    }
}
