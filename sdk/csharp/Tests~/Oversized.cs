// The cases of sdk/oversized.txt, which the tests of every SDK read. Then a logout with no avatar.

using System;
using System.IO;
using System.Linq;
using Meridian;
using static Test;

static class Oversized
{
    const ulong Cup = 2;

    public static void Run(string table)
    {
        Client client = Open();
        Check(StatusOf(then => client.Create(new Change { Id = Cup, Place = new Place(), SizeMm = 1 }, then)) == Status.Ok);
        foreach (string line in File.ReadLines(table).Where(it => !it.StartsWith("#")))
        {
            Console.Error.WriteLine(line);
            string[] words = line.Split(' ');
            var refusal = (Status)Enum.Parse(typeof(Status), words[2].Replace("_", ""), true);
            Check(StatusOf(then => Ask(client, words[0], int.Parse(words[1]), then)) == refusal);
            Check(StatusOf(then => client.Read(Cup, then)) == Status.Ok);
        }
    }

    public static void LogOutWithNoAvatar()
    {
        foreach (bool waitsToConnect in new[] { true, false })
        {
            Client client = Open();
            if (waitsToConnect) Check(StatusOf(then => client.Delete(new Change(), then)) == Status.BadId);
            Check(StatusOf(client.LogOut) == Status.Ok);
            Until(() => client.End != null);
            Check(client.End.Status == Status.Ended);
        }
    }

    static ulong Ask(Client client, string kind, int size, Action<Answer> then)
    {
        string text = new string('x', size);
        byte[] bytes = Bytes(text);
        var area = new Area(0, 0, 1000, 1000);
        var creation = new Change { Id = 3, Place = new Place(), SizeMm = 1 };
        switch (kind)
        {
            case "event": return client.Emit(new Change { Id = Cup, Data = bytes }, then);
            case "property": return client.Update(new Change { Id = Cup, Properties = new[] { new Property(0, bytes) } }, then);
            case "private": return client.Update(new Change { Id = Cup, PrivateProperties = new[] { new Property(0, bytes) } }, then);
            case "expected": return client.Update(new Change { Id = Cup, Expected = { PrivateProperties = new[] { new Property(0, bytes) } } }, then);
            case "expected-owner": return client.Update(new Change { Id = Cup, Expected = { Owner = text } }, then);
            case "garment": return client.Update(new Change { Id = Cup, Outfit = new[] { new Garment { SizeMm = 1, Data = bytes } } }, then);
            case "owner": return client.Update(new Change { Id = Cup, Owner = text }, then);
            case "banned": return client.Ban(text, DateTimeOffset.MinValue, "", then);
            case "reason": return client.Ban("eve", DateTimeOffset.MinValue, text, then);
            case "tenant": return client.SetParcel(area, new[] { text }, then);
            case "tenants": return client.SetParcel(area, Enumerable.Repeat("ada", size).ToArray(), then);
            case "deal": return client.Transact(text, new[] { new Change { Id = Cup } }, then);
            case "parts": return client.Transact("sale", Enumerable.Range(1, size).Select(it => new Change { Id = (ulong)it }).ToArray(), then);
            case "part": return client.Transact("sale", new[] { new Change { Id = Cup, PrivateProperties = new[] { new Property(0, bytes) } } }, then);
            case "call": return client.Call(bytes, then);
            case "message": return client.Send("ada", bytes, then);
            case "addressee": return client.Send(text, new byte[0], then);
            case "region": return client.Scan((uint)size, then);
            case "data": creation.Data = bytes; break;
            case "layers": creation.SeenLayers = Enumerable.Range(1, size).Select(it => (uint)it).ToArray(); break;
            case "first-owner": creation.Owner = text; break;
            default: throw new Exception($"{kind} is no kind of request");
        }
        return client.Create(creation, then);
    }
}
