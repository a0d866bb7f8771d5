// Writes what clients send and see, in the format of proof/checker/FORMAT.md.

using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.IO;
using System.Linq;
using Meridian;

sealed class History
{
    readonly Stopwatch clock = Stopwatch.StartNew();
    readonly Dictionary<string, List<string>> logs = new Dictionary<string, List<string>>();
    readonly List<string> faults = new List<string>();

    public long NowUs => clock.Elapsed.Ticks / 10;

    /// <summary>Notes a change that is about to be submitted. A session here makes no other requests.</summary>
    public void Submit(ulong session, ulong sequence, string verb, Change it)
    {
        string place = it.Place.HasValue ? Words(it.Place.Value) : "-";
        string rotation = it.Rotation is Rotation turn ? $"{turn.yaw} {turn.pitch} {turn.roll}" : "-";
        string data = it.Data.HasValue ? Words(it.Data.Value.Span) : "-";
        string line = $"{verb} {NowUs} {session} {sequence} {it.Id} {place} {it.SizeMm?.ToString() ?? "-"} {rotation} {data} -";
        if (it.Parent.HasValue) line += $" parent {it.Parent}";
        if (it.Offset.HasValue) line += $" offset {Words(it.Offset.Value)}";
        foreach (Property property in it.Properties.ToArray()) line += $" property {property.Number} {Words(property.Value.Span)}";
        Log($"{session}.changes").Add(line);
    }

    /// <summary>Notes all that a client tells its handlers.</summary>
    public void Witness(Client client, ulong avatar, long loginUs)
    {
        List<string> log = Log($"{avatar}.sights");
        log.Add($"watch {loginUs} {avatar}");
        client.Entered += it => log.Add($"+ {State(it)} avatar {(it.IsAvatar ? 1 : 0)}{Parent(it)}");
        client.Updated += (it, _) => log.Add($"= {State(it)}{Parent(it)}");
        client.Left += it => log.Add($"- {it.Id}");
        client.Emitted += (id, payload) => log.Add($"heard {id} {Words(payload)}");
        client.Dropped += count => log.Add($"dropped {count}");
        client.FrameEnded += version => log.Add($"frame {NowUs} {version}");
        client.Answered += it => Log($"{avatar}.changes").Add($"ok {NowUs} {avatar} {it.Request} {it.Version}");
    }

    public void Fault(string what) => faults.Add($"{{ at = {NowUs}, what = \"{what}\" }}");

    public void Stored(uint region, Scan scan)
    {
        List<string> log = Log($"{region}.stored");
        log.Add($"region {region}");
        log.AddRange(scan.Owned.Select(it => $"owned {State(it)}"));
        log.AddRange(scan.Departed.Select(it => $"departed {State(it)}"));
    }

    public void Save(string folder, World world, long timedFromUs)
    {
        Directory.CreateDirectory(Path.Combine(folder, "csharp"));
        foreach (var log in logs) File.WriteAllLines(Path.Combine(folder, "csharp", log.Key), log.Value);
        File.WriteAllText(Path.Combine(folder, "run.toml"), $@"
            timed_from = {timedFromUs}
            end = {NowUs}
            default_budget_bytes_per_s = 200000
            clock_error_us = 0
            clock_offsets_us = {{}}
            faults = [{string.Join(", ", faults)}]
            excuses = []
            [world]
            name = ""{world.Name}""
            land = {{ columns = {world.Columns}, rows = {world.Rows}, region_side_mm = {world.RegionSideMm} }}
            threshold = ""{world.Threshold}""
            avatar_grace_ms = {world.AvatarGraceMs}");
    }

    List<string> Log(string file)
    {
        if (!logs.ContainsKey(file)) logs[file] = new List<string>();
        return logs[file];
    }

    static string Parent(WorldObject it) => it.Parent == 0 ? "" : $" parent {it.Parent}";
    static string Words(Place it) => $"{it.x} {it.y} {it.z}";
    static string Words(ReadOnlySpan<byte> bytes) => $"{bytes.Length} {Crc(bytes.ToArray())}";

    /// <summary>No object here is on a private layer, or under control.</summary>
    static string State(WorldObject it)
    {
        uint content = Crc(it.Data.ToArray());
        for (byte number = 0; number < 64; number++)
        {
            if ((it.PropertyMask >> number & 1) == 0) continue;
            byte[] value = it.Property(number).ToArray();
            content = CrcOfWords(content, number, value.Length, Crc(value));
        }
        uint print = CrcOfWords(it.Place.x, it.Place.y, it.Place.z, it.SizeMm, it.Rotation.yaw, it.Rotation.pitch, it.Rotation.roll, content);
        if (it.Parent != 0) print = CrcOfWords(print, (long)it.Parent, (long)(it.Parent >> 32));
        return $"{it.Id} {it.Version} {print}";
    }

    static uint CrcOfWords(params long[] words) => Crc(words.SelectMany(word => BitConverter.GetBytes((uint)word)));

    static uint Crc(IEnumerable<byte> bytes)
    {
        uint crc = uint.MaxValue;
        foreach (byte it in bytes)
        {
            crc ^= it;
            for (int bit = 0; bit < 8; bit++) crc = crc >> 1 ^ (crc & 1) * 0xEDB88320;
        }
        return ~crc;
    }
}
