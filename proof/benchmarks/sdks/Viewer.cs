// A game that polls 60 times a second. With `draw`, it also asks where to draw every object.

using System;
using System.Threading;
using Meridian;

static class Viewer
{
    static uint told, sum;

    static void Main(string[] args)
    {
        var login = new Change { Id = 1, Place = new Place(), SizeMm = 1 };
        var client = new Client(new Options { Servers = new[] { args[args.Length - 1] }, Login = login });
        client.Entered += it => Add(it.Id + it.Version + (uint)it.Place.x + it.Rotation.yaw);
        client.Updated += (it, _) => Add(it.Id + it.Version + (uint)it.Place.x + it.Rotation.yaw);
        client.Left += it => Add(it.Id);
        for (DrawPose[] poses = null; client.End == null; Thread.Sleep(16))
        {
            client.Poll();
            if (args.Length > 1) client.Objects.GetDrawPoses(ref poses);
        }
        Console.WriteLine($"{told} {sum}");
    }

    static void Add(ulong numbers)
    {
        told++;
        sum += (uint)numbers;
    }
}
