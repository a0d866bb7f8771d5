// The tests' entry point, and what they share. crates/cli/tests/engines starts their clusters.

using System;
using System.Collections.Generic;
using System.Runtime.CompilerServices;
using System.Text;
using System.Threading;
using Meridian;

static class Test
{
    static readonly List<Client> clients = new List<Client>();

    static void Main(string[] args)
    {
        if (args[0] == "features") Features.Run();
        else if (args[0] == "economy") Economy.Run();
        else if (args[0] == "instances") Instances.Run();
        else if (args[0] == "journal") Journal.Run();
        else if (args[0] == "garbage") Garbage.Run();
        else if (args[0] == "oversized") Oversized.Run(args[1]);
        else if (args[0] == "conditions") Conditions.Run(args[1]);
        else if (args[0] == "logout") Oversized.LogOutWithNoAvatar();
        else Failover.Run(args[1]);
        clients.ForEach(client => client.Dispose());
    }

    public static Status StatusOf(Func<Action<Answer>, ulong> ask)
    {
        Status? status = null;
        try { ask(answer => status = answer.Status); }
        catch (MeridianException thrown) { return thrown.Status; }
        Until(() => status != null);
        return status.Value;
    }

    public static void Check(bool holds, [CallerLineNumber] int line = 0, [CallerFilePath] string file = "")
    {
        if (!holds) throw new Exception($"the check at {file}:{line} failed");
    }

    public static T Throws<T>(Action action) where T : Exception
    {
        try { action(); }
        catch (T thrown) { return thrown; }
        throw new Exception($"no {typeof(T)} was thrown");
    }

    public static Client Open(Change? login = null, string token = "SERVICE")
    {
        clients.Add(new Client(new Options
        {
            Servers = new[] { Environment.GetEnvironmentVariable("SERVER") },
            TrustedPem = Environment.GetEnvironmentVariable("TRUSTED_PEM"),
            Token = Environment.GetEnvironmentVariable(token),
            Login = login,
        }));
        return clients[clients.Count - 1];
    }

    public static void Close(Client client)
    {
        clients.Remove(client);
        client.Dispose();
    }

    /// <summary>Polls every client until something holds. The harness turns a hang into a failure.</summary>
    public static void Until(Func<bool> holds, [CallerLineNumber] int line = 0)
    {
        if (line > 0) Console.Error.WriteLine($"line {line} waits");
        for (; !holds(); Thread.Sleep(2))
            for (int i = 0; i < clients.Count; i++) clients[i].Poll();
    }

    public static void Play(int ms)
    {
        var watch = System.Diagnostics.Stopwatch.StartNew();
        Until(() => watch.ElapsedMilliseconds >= ms, 0);
    }

    public static byte[] Bytes(string text) => Encoding.UTF8.GetBytes(text);
    public static string Text(ReadOnlySpan<byte> bytes) => Encoding.UTF8.GetString(bytes);

    public static bool Sees(this Client client, ulong id) => client.Objects.TryGet(id, out _);

    public static WorldObject Seen(this Client client, ulong id)
    {
        client.Objects.TryGet(id, out WorldObject found);
        return found;
    }
}
