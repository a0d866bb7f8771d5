namespace Meridian
{
    /// <summary>Where to connect, and as whom. A member that is 0 or null gets its default.</summary>
    public sealed class Options
    {
        /// <summary>Addresses such as ws://127.0.0.1:7400. One is enough, since it names the others.</summary>
        public string[] Servers;
        /// <summary>The login token, where the cluster asks for one.</summary>
        public string Token;
        /// <summary>For wss://, the certificates to trust in place of the system's, as PEM.</summary>
        public string TrustedPem;
        /// <summary>
        /// The avatar, camera or subscription to log in as. If it is refused, the session ends.
        /// Without it the client only writes and reads.
        /// </summary>
        public Change? Login;
        /// <summary>The most that this viewer wants to be sent. The server has a default.</summary>
        public uint BudgetBytesPerS;
        /// <summary>How long to look for a server before giving up. 30 s by default.</summary>
        public uint PatienceMs;
        /// <summary>A longer move than this is drawn at once. 50 m by default.</summary>
        public uint TeleportMm;
        /// <summary>The longest that an object glides to its newest pose. 1 s by default.</summary>
        public uint LongestGlideMs;
        /// <summary>How many events may wait for a poll before frames are skipped. 262,144 by default.</summary>
        public uint MaxWaitingEvents;
    }
}
