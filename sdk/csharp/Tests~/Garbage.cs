// A game's steady loop, of writes, answers, updates, events and poses, must allocate nothing.

using System;
using System.Threading;
using Meridian;
using static Test;

static class Garbage
{
    const int Things = 200, WarmUp = 2000, Measured = 5000;
    static object kept;

    public static void Run()
    {
        long before = GC.GetAllocatedBytesForCurrentThread();
        kept = new object();
        Check(kept != null && GC.GetAllocatedBytesForCurrentThread() > before);

        Client client = Open(new Change { Id = 1, Place = new Place(), SizeMm = 1800 });
        for (ulong id = 2; id < 2 + Things; id++) client.Create(new Change { Id = id, Place = new Place(), SizeMm = 900 });
        Until(() => client.Objects.Count == 1 + Things);

        long updates = 0, heard = 0, bytesRead = 0, waiting = 0;
        client.Updated += (it, _) =>
        {
            updates++;
            bytesRead += it.Data.Length + it.Property(3).Length;
        };
        client.Emitted += (id, payload) => heard++;
        Action<Answer> then = answer => waiting--;
        var data = new byte[8];
        var properties = new[] { new Property(3, data) };
        DrawPose[] poses = null;

        Func<long, long> playUntil = goal =>
        {
            long start = GC.GetAllocatedBytesForCurrentThread();
            for (long events = heard; updates < goal || heard == events; Thread.Sleep(16))
            {
                if (waiting == 0)
                {
                    data[0]++;
                    for (ulong id = 2; id < 2 + Things; id++, waiting++)
                        client.Update(new Change { Id = id, Place = new Place(data[0], 0, 0), Data = data, Properties = properties }, then);
                    client.MoveLatest(1, new Place(0, data[0], 0), new Rotation(data[0]));
                    client.Emit(new Change { Id = 1, Data = data });
                }
                client.Poll();
                client.Objects.GetDrawPoses(ref poses);
                client.Objects.TryGet(2, out _);
            }
            return GC.GetAllocatedBytesForCurrentThread() - start;
        };
        playUntil(WarmUp);
        long allocated = playUntil(updates + Measured);
        Console.WriteLine($"{allocated} bytes were allocated");
        Check(allocated == 0 && bytesRead > 0);
    }
}
