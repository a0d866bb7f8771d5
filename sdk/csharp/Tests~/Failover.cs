// Walkers circle a corner of four regions with their things, while a server is killed under them.
// The harness gives the history to `meridian check`.

using System;
using System.Linq;
using Meridian;
using static Test;

static class Failover
{
    const ulong Walkers = 8, ThingsEach = 6;
    const int Steps = 80, KillAt = 25;

    public static void Run(string folder)
    {
        var history = new History();
        Walker[] walkers = Enumerable.Range(1, (int)Walkers).Select(id => new Walker((ulong)id, history)).ToArray();
        Until(() => walkers.All(it => it.IsAnswered));
        foreach (Walker walker in walkers) walker.Hang();
        Until(() => walkers.All(it => it.IsAnswered && it.Client.Objects.Count > 0));
        long timedFromUs = history.NowUs + 1000000;
        bool wasLost = false;
        walkers[0].Client.Lost += () => wasLost = true;

        for (int step = 1; step <= Steps; step++, Play(100))
        {
            foreach (Walker walker in walkers) walker.Step(step);
            if (step != KillAt) continue;
            history.Fault($"kill {walkers[0].Server}");
            Console.WriteLine($"kill {walkers[0].Server}");
        }
        Until(() => walkers.All(it => it.IsAnswered));
        Check(wasLost);
        Play(1500);

        Client reader = walkers[0].Client;
        uint regions = reader.World.Columns * reader.World.Rows, stored = 0;
        foreach (uint region in Enumerable.Range(0, (int)regions))
            reader.Scan(region, answer => { history.Stored(region, answer.Scan); stored++; });
        Until(() => stored == regions);
        Play(600);
        history.Save(folder, reader.World, timedFromUs);
        Console.WriteLine($"{walkers.Sum(it => (long)it.Submitted)} changes");
    }

    static Change Moved(ulong id, int step)
    {
        double angle = id + step / 40.0 + (id % 5 == 0 ? step / 25 * Math.PI : 0), radius = 20000 + id * 7919 % 120000;
        var place = new Place((int)(256000 + Math.Cos(angle) * radius), (int)(256000 + Math.Sin(angle) * radius), (int)(id % 3) * step * 10);
        var change = new Change { Id = id, Place = place, Rotation = new Rotation((ushort)(step * 500), (ushort)(id % 2)) };
        if (step % 20 == 0) change.Data = Bytes($"{id} {step}");
        if (step % 7 == 0) change.Properties = new[] { new Property((byte)(step % 3), Bytes(step % 2 == 0 ? $"{step}" : "")) };
        return change;
    }

    sealed class Walker
    {
        public readonly Client Client;
        public string Server;
        public ulong Submitted;
        readonly ulong id;
        readonly History history;
        ulong answered;

        public Walker(ulong id, History history)
        {
            this.id = id;
            this.history = history;
            Change login = Moved(id, 0);
            login.SizeMm = 1800;
            long loginUs = history.NowUs;
            history.Submit(id, ++Submitted, "login", login);
            Client = Open(login);
            history.Witness(Client, id, loginUs);
            Client.Connected += url => Server = url;
            Client.Ended += why => throw why;
            Client.Answered += answer =>
            {
                if (answer.Status != Status.Ok) throw new Exception(answer.Message);
                answered++;
            };
            for (ulong n = 1; n <= ThingsEach; n++)
            {
                Change thing = Moved(id + n * Walkers, 0);
                thing.SizeMm = (uint)thing.Id * 60;
                Submit("create", Client.Create, thing);
            }
        }

        public bool IsAnswered => answered == Submitted;
        ulong Flag => 1000 + id;

        public void Hang() => Submit("create", Client.Create, new Change { Id = Flag, Parent = id + Walkers, Offset = new Place(-900, 0, 2000), SizeMm = 2500 });

        public void Step(int step)
        {
            for (ulong n = 0; n <= ThingsEach; n++) Submit("update", Client.Update, Moved(id + n * Walkers, step));
            if (step % 4 == 0) Submit("update", Client.Update, new Change { Id = Flag, Offset = new Place(-900, -step, 2000) });
            if (step % 5 == 0) Submit("emit", Client.Emit, new Change { Id = id, Data = Bytes($"step {step}") });
        }

        void Submit(string verb, Func<Change, Action<Answer>, ulong> submit, Change change)
        {
            history.Submit(id, ++Submitted, verb, change);
            Check(submit(change, null) == Submitted);
        }
    }
}
