// The regions' journals of edits.

using System;
using System.Collections.Generic;
using Meridian;
using static Test;

static class Journal
{
    const ulong Ada = 1, Cup = 10, Size = 1 << 20;
    static readonly Place Here = new Place(100000, 100000, 0);
    static readonly string[] cursors = new string[4];

    static Status StatusOf(Action<Action<Answer>> request, Action<Answer> take = null)
    {
        Status? status = null;
        request(it => { take?.Invoke(it); status = it.Status; });
        Until(() => status != null, 0);
        return status.Value;
    }

    static string DataOf(WorldObject? it) => it == null ? "-" : Text(it.Value.Data);

    static string ReadAll(Client reader)
    {
        var story = new List<string>();
        for (uint region = 0; region < cursors.Length; region++)
        {
            Check(Status.Ok == StatusOf(then => reader.ReadJournal(region, cursors[region], then), answer =>
            {
                foreach (JournalEntry it in answer.Journal)
                {
                    story.Add($"{it.Id}.{it.Version} {it.Kind} {it.By} {it.Name} {DataOf(it.Before)} {DataOf(it.After)}");
                    cursors[region] = it.Cursor;
                }
            }));
        }
        story.Sort(StringComparer.Ordinal);
        return string.Join(", ", story);
    }

    public static void Run()
    {
        Client service = Open(), ada = Open(new Change { Id = Ada, Place = Here, SizeMm = 1800 }, "ADA");
        Until(() => ada.Sees(Ada));
        Check(StatusOf(then => service.ReadJournal(0, null, then)) == Status.NoJournal);
        Check(StatusOf(then => service.KeepJournal(16, then)) == Status.BadJournalSize);
        Check(StatusOf(then => ada.KeepJournal(Size, then)) == Status.Forbidden);
        Check(StatusOf(then => service.KeepJournal(Size, then)) == Status.Ok);
        Check(StatusOf(then => ada.ReadJournal(0, null, then)) == Status.Forbidden);
        Check(StatusOf(then => service.ReadJournal(4, null, then)) == Status.OffLand);
        Check(StatusOf(then => service.ReadJournal(0, "yesterday", then)) == Status.BadCursor);

        Check(StatusOf(then => ada.Create(new Change { Id = Cup, Place = Here, SizeMm = 100, Data = Bytes("red") }, then)) == Status.Ok);
        Check(StatusOf(then => service.Update(new Change { Id = Cup, Data = Bytes("blue") }, then)) == Status.Ok);
        Check(ReadAll(service) == "10.1 Created Player ada - red, 10.2 Updated Service  red blue");
        Check(ReadAll(service) == "");
        Check(StatusOf(then => service.KeepJournal(0, then)) == Status.Ok);
        Check(StatusOf(then => service.KeepJournal(Size, then)) == Status.Ok);
        Check(ReadAll(service).StartsWith("0.0 Gap World  - -, "));
    }
}
