// The cases of sdk/conditions.txt, which the tests of every SDK read.

using System;
using System.IO;
using System.Linq;
using Meridian;
using static Test;

static class Conditions
{
    public static void Run(string table)
    {
        Client client = Open();
        ulong id = 0;
        foreach (string line in File.ReadLines(table).Where(it => !it.StartsWith("#")))
        {
            Console.Error.WriteLine(line);
            string[] words = line.Split(' ').Select(it => it == "-" ? null : it).ToArray();
            var creation = new Change { Id = ++id, Place = new Place(), SizeMm = 1, Owner = words[1] };
            if (words[1] != null) creation.Properties = creation.PrivateProperties = Values(words[1]);
            Check(StatusOf(then => client.Create(creation, then)) == Status.Ok);

            var change = new Change { Id = id };
            if (words[0] == "owner") change.Expected.Owner = words[2];
            if (words[0] == "property") change.Expected.Properties = Values(words[2]);
            if (words[0] == "private") change.Expected.PrivateProperties = Values(words[2]);
            Status outcome = words[3] == "OK" ? Status.Ok : Status.WrongValue;
            Check(StatusOf(then => client.Update(change, then)) == outcome);
            Check(StatusOf(then => client.Transact(line, new[] { change }, then)) == outcome);
        }
    }

    static Property[] Values(string text) => new[] { new Property(0, text == null ? null : Bytes(text)) };
}
