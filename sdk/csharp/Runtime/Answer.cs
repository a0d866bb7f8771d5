using System;

namespace Meridian
{
    /// <summary>A request's final answer.</summary>
    public struct Answer
    {
        /// <summary>What the request's method returned.</summary>
        public ulong Request;
        /// <summary>Ok, or why not. After <see cref="Status.Ended"/>, a change may or may not have been made.</summary>
        public Status Status;
        /// <summary>The refusal in words, or null if there was none.</summary>
        public string Message;
        /// <summary>The version that a change made, which is on a majority of disks.</summary>
        public ulong Version;
        /// <summary>If a deal was refused for one part: that part's id.</summary>
        public ulong Part;
        /// <summary>What a read found.</summary>
        public WorldObject Object;
        /// <summary>What a scan found.</summary>
        public Scan Scan;
        /// <summary>What a read of a journal found.</summary>
        public JournalEntry[] Journal;
        /// <summary>A service's reply to a call. It is empty for any other request.</summary>
        public byte[] Payload;

        internal unsafe Answer(NativeEvent* native, Handle lender)
        {
            Request = native->request;
            Status = native->status;
            Message = *native->text == 0 ? null : Marshaller.Text(native->text);
            Version = Status == Status.Ok ? native->value : 0;
            Part = Status == Status.Ok ? 0 : native->value;
            Payload = Marshaller.Span(native->payload).ToArray();
            Object = new WorldObject(&native->@object, lender);
            Scan = native->scan == null ? null : new Scan(native->scan, lender);
            Journal = native->scan == null ? null : JournalEntry.Copy(native->scan, lender);
        }
    }

    /// <summary>All that one region stores.</summary>
    public sealed class Scan
    {
        public readonly WorldObject[] Owned;
        /// <summary>Objects that it has handed off, and that their new owner has yet to confirm.</summary>
        public readonly WorldObject[] Departed;
        /// <summary>Ids whose home it is, and that were last heard of in another region.</summary>
        public readonly ulong[] Away;
        public readonly Revocation[] Revocations;

        internal unsafe Scan(NativeScan* scan, Handle lender)
        {
            Owned = Copy(scan->owned, (int)scan->owned_count, lender);
            Departed = Copy(scan->departed, (int)scan->departed_count, lender);
            Away = new Span<ulong>(scan->away, (int)scan->away_count).ToArray();
            Revocations = new Span<Revocation>(scan->revocations, (int)scan->revocation_count).ToArray();
        }

        static unsafe WorldObject[] Copy(NativeObject* natives, int count, Handle lender)
        {
            var objects = new WorldObject[count];
            for (int i = 0; i < count; i++) objects[i] = new WorldObject(natives + i, lender);
            return objects;
        }
    }
}
