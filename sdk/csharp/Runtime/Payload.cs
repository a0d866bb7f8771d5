using System;

namespace Meridian
{
    /// <summary>
    /// The bytes that a change sets or emits. Assign an array or a memory to it. A memory can't tell
    /// a null array, which leaves the saved data alone, from an empty one, which erases it. This can.
    /// </summary>
    public struct Payload
    {
        readonly ReadOnlyMemory<byte> memory;
        /// <summary>False if it was made from a null array.</summary>
        internal readonly bool IsGiven;

        Payload(ReadOnlyMemory<byte> memory, bool isGiven)
        {
            this.memory = memory;
            IsGiven = isGiven;
        }

        public int Length => memory.Length;
        public ReadOnlySpan<byte> Span => memory.Span;
        public byte[] ToArray() => memory.ToArray();

        public static implicit operator Payload(byte[] bytes) => new Payload(bytes, bytes != null);
        public static implicit operator Payload(ArraySegment<byte> bytes) => new Payload(bytes.Array == null ? default(ReadOnlyMemory<byte>) : bytes, bytes.Array != null);
        public static implicit operator Payload(Memory<byte> bytes) => new Payload(bytes, true);
        public static implicit operator Payload(ReadOnlyMemory<byte> bytes) => new Payload(bytes, true);
        public static implicit operator ReadOnlyMemory<byte>(Payload payload) => payload.memory;
    }
}
