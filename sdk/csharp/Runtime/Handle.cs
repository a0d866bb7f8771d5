using System;

namespace Meridian
{
    /// <summary>Owns the native client, and knows which of the memory that it has lent is still valid.</summary>
    internal sealed unsafe class Handle : IDisposable
    {
        void* client;

        /// <summary>Rises whenever the library takes back what it has lent.</summary>
        public long Loan { get; private set; }

        public Handle(NativeOptions options)
        {
            void* opened;
            Check(Native.meridian_open(&options, &opened));
            client = opened;
        }

        // Unity's editor runs finalizers when it reloads scripts, so a forgotten client ends there.
        ~Handle()
        {
            if (client != null) Native.meridian_close(client);
        }

        public void* Pointer
        {
            get
            {
                if (client == null) throw new ObjectDisposedException(nameof(Client));
                return client;
            }
        }

        public void Dispose()
        {
            Loan++;
            Native.meridian_close(client);
            client = null;
            GC.SuppressFinalize(this);
        }

        /// <summary>Gives the events that have come, which are valid until the next poll.</summary>
        public int Poll(out NativeEvent* events)
        {
            NativeEvent* first;
            UIntPtr count;
            Loan++;
            Status status = Native.meridian_poll(Pointer, &first, &count);
            // After a bug, the next poll has the event that ends the session.
            if (status != Status.Panicked) Check(status);
            events = first;
            return (int)count;
        }

        /// <summary>Every native call's result goes through this, so the finalizer can't run during one.</summary>
        public void Check(Status status)
        {
            GC.KeepAlive(this);
            if (status != Status.Ok) throw new MeridianException(status, Marshaller.Text(Native.meridian_last_problem()));
        }

        public bool Found(Status status)
        {
            Check(status == Status.NotFound ? Status.Ok : status);
            return status == Status.Ok;
        }

        public void CheckLoan(long loan)
        {
            if (loan != Loan) throw new InvalidOperationException("These bytes were only lent until the next Poll. Copy them, or find the object again.");
        }
    }
}
