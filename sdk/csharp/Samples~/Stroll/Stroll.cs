// Logs in, puts a lamp down, and walks away until it is out of sight.
using System;
using System.Text;
using System.Threading;
using Meridian;

static class Stroll
{
    const ulong Me = 9000001, Lamp = 9000002;

    static void Main(string[] args)
    {
        var here = new Place(10000, 10000, 0);
        var options = new Options
        {
            Servers = new[] { args.Length > 0 ? args[0] : "ws://127.0.0.1:7400" },
            Login = new Change { Id = Me, Place = here, SizeMm = 1800 },
        };
        using (var client = new Client(options))
        {
            client.Entered += it =>
            {
                if (it.Id != Lamp) return;
                Console.WriteLine("I see a " + Encoding.UTF8.GetString(it.Data));
                client.MoveLatest(Me, new Place(200000, 10000, 0));
            };
            client.Left += it =>
            {
                if (it.Id != Lamp) return;
                Console.WriteLine("It is out of sight");
                client.Delete(new Change { Id = Lamp }, answer => client.LogOut());
            };
            client.Create(new Change { Id = Lamp, Place = here, SizeMm = 400, Data = Encoding.UTF8.GetBytes("lamp") });

            for (; client.End == null; Thread.Sleep(16)) client.Poll(); // The game's loop.
            if (client.End.Status != Status.ClosedAvatarGone) throw client.End;
        }
    }
}
