// Constructors for the generated value types, and the types that have no native twin.

using System;

namespace Meridian
{
    public partial struct Place
    {
        public Place(int x, int y, int z)
        {
            this.x = x;
            this.y = y;
            this.z = z;
        }
    }

    public partial struct Rotation
    {
        public Rotation(ushort yaw, ushort pitch = 0, ushort roll = 0)
        {
            this.yaw = yaw;
            this.pitch = pitch;
            this.roll = roll;
        }
    }

    public partial struct Area
    {
        public Area(uint minX, uint minY, uint maxX, uint maxY)
        {
            min_x = minX;
            min_y = minY;
            max_x = maxX;
            max_y = maxY;
        }
    }

    /// <summary>What is fixed when a world is created.</summary>
    public sealed class World
    {
        public readonly string Name;
        /// <summary>An exact decimal. An object is visible while its size over its distance is more.</summary>
        public readonly string Threshold;
        public readonly uint Columns, Rows, RegionSideMm, AvatarGraceMs;
        /// <summary>How many copies the cluster keeps of each change.</summary>
        public readonly uint Copies;

        internal unsafe World(NativeWorld world)
        {
            Name = Marshaller.Text(world.name);
            Threshold = Marshaller.Text(world.threshold);
            Columns = world.columns;
            Rows = world.rows;
            RegionSideMm = world.region_side_mm;
            AvatarGraceMs = world.avatar_grace_ms;
            Copies = world.copies;
        }
    }

    /// <summary>A call did nothing, or a session ended.</summary>
    public sealed class MeridianException : Exception
    {
        public readonly Status Status;

        internal MeridianException(Status status, string message) : base(message)
        {
            Status = status;
        }
    }
}
