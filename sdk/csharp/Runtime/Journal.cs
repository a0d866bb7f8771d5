using System;

namespace Meridian
{
    /// <summary>One entry of a region's journal of edits. Its objects are lent, as all are.</summary>
    public struct JournalEntry
    {
        /// <summary>Store it together with whatever the entry has led to, and read on from it after a restart.</summary>
        public string Cursor;
        /// <summary>A <see cref="EntryKind.Gap"/> has only a cursor.</summary>
        public EntryKind Kind;
        public Editor By;
        /// <summary>The player's account, or the deal's id. Otherwise it is empty.</summary>
        public string Name;
        public ulong Id;
        /// <summary>One object's entries, from all regions, are in order by version and then by revision.</summary>
        public ulong Version, Revision;
        /// <summary>Null if it was created.</summary>
        public WorldObject? Before;
        /// <summary>Null if it was deleted.</summary>
        public WorldObject? After;

        internal static unsafe JournalEntry[] Copy(NativeScan* scan, Handle lender)
        {
            var entries = new JournalEntry[(int)scan->journal_count];
            for (int i = 0; i < entries.Length; i++)
            {
                NativeJournalEntry* it = scan->journal + i;
                entries[i] = new JournalEntry
                {
                    Cursor = Marshaller.Text(it->cursor),
                    Kind = it->kind,
                    By = it->by,
                    Name = Marshaller.Text(it->name),
                    Id = it->id,
                    Version = it->version,
                    Revision = it->revision,
                    Before = it->before == null ? (WorldObject?)null : new WorldObject(it->before, lender),
                    After = it->after == null ? (WorldObject?)null : new WorldObject(it->after, lender),
                };
            }
            return entries;
        }
    }

    public sealed unsafe partial class Client
    {
        /// <summary>For a service: has every region keep a journal of about so many bytes. 0 turns them off, and empties them.</summary>
        public ulong KeepJournal(ulong bytesPerRegion, Action<Answer> then = null)
        {
            ulong request;
            handle.Check(Native.meridian_keep_journal(handle.Pointer, bytesPerRegion, &request));
            return Await(request, then);
        }

        /// <summary>
        /// For a service or an operator: reads the next entries of a region's journal after a cursor, or its first if that
        /// is null or empty. They are in <see cref="Answer.Journal"/>. There are none only if the reader has caught up.
        /// </summary>
        public ulong ReadJournal(uint region, string cursor, Action<Answer> then = null)
        {
            ulong request;
            try { handle.Check(Native.meridian_read_journal(handle.Pointer, region, marshaller.Copy(cursor ?? "", "the cursor"), &request)); }
            finally { marshaller.Free(); }
            return Await(request, then);
        }
    }
}
