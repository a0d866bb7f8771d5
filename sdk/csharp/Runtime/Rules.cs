using System;
using System.Text;

namespace Meridian
{
    /// <summary>One thing that an avatar wears. In a change, one that has nothing but its slot takes off what is there.</summary>
    public struct Garment
    {
        /// <summary>Slots are numbered from 0 to one less than this.</summary>
        public const int Slots = 40;

        public byte Slot;
        /// <summary>Relative to the avatar, as the rotation is.</summary>
        public Place Offset;
        public Rotation Rotation;
        public uint SizeMm;
        public ReadOnlyMemory<byte> Data;

        internal Garment(NativeGarment native)
        {
            Slot = native.slot;
            Offset = native.offset;
            Rotation = native.rotation;
            SizeMm = native.size_mm;
            Data = Marshaller.Span(native.data).ToArray();
        }
    }

    /// <summary>The fields of an object that only services may set.</summary>
    public struct Reserved
    {
        public bool Data, Size, Outfit;
        /// <summary>Bit n stands for property n.</summary>
        public ulong Properties;
        /// <summary>The locks, which no avatar may have: no player deletes it, moves it, or changes its layer.</summary>
        public bool Deletion, Place, Layer;

        internal Reserved(NativeReserved native)
        {
            Data = (native.fields & (uint)ReservedField.Data) != 0;
            Size = (native.fields & (uint)ReservedField.Size) != 0;
            Outfit = (native.fields & (uint)ReservedField.Outfit) != 0;
            Properties = native.properties;
            Deletion = (native.fields & (uint)ReservedField.Deletion) != 0;
            Place = (native.fields & (uint)ReservedField.Place) != 0;
            Layer = (native.fields & (uint)ReservedField.Layer) != 0;
        }

        internal NativeReserved ToNative()
        {
            ReservedField fields = (Data ? ReservedField.Data : 0) | (Size ? ReservedField.Size : 0) | (Outfit ? ReservedField.Outfit : 0);
            fields |= (Deletion ? ReservedField.Deletion : 0) | (Place ? ReservedField.Place : 0) | (Layer ? ReservedField.Layer : 0);
            return new NativeReserved { fields = (uint)fields, properties = Properties };
        }
    }

    /// <summary>How players may move an avatar or a vehicle.</summary>
    public struct Movement
    {
        /// <summary>Takes the place of the cluster's cap on speed. Any faster move is a teleport.</summary>
        public uint? TopSpeedMmPerS;
        public bool ForbidsTeleports;

        internal Movement(NativeMovement native)
        {
            TopSpeedMmPerS = (native.flags & (uint)MovementFlag.HasTopSpeed) != 0 ? native.top_speed_mm_per_s : (uint?)null;
            ForbidsTeleports = (native.flags & (uint)MovementFlag.ForbidsTeleports) != 0;
        }

        internal NativeMovement ToNative()
        {
            MovementFlag flags = (TopSpeedMmPerS.HasValue ? MovementFlag.HasTopSpeed : 0) | (ForbidsTeleports ? MovementFlag.ForbidsTeleports : 0);
            return new NativeMovement { flags = (uint)flags, top_speed_mm_per_s = TopSpeedMmPerS.GetValueOrDefault() };
        }
    }

    /// <summary>An object passes if it meets all that is named. At least one thing must be.</summary>
    public struct Filter
    {
        /// <summary>It has this owner, or else has none and is among the ids.</summary>
        public string Owner;
        /// <summary>What a player has made has no owner, and an id from its token. Both are 0 for no range.</summary>
        public ulong FirstId, LastId;
        /// <summary>It is seen on this layer, which is its root's.</summary>
        public uint? Layer;
        /// <summary>Its place in the world is in this area.</summary>
        public Area? Area;

        internal NativeFilter ToNative()
        {
            FilterField fields = ((FirstId | LastId) != 0 ? FilterField.Ids : 0) | (Layer.HasValue ? FilterField.Layer : 0) | (Area.HasValue ? FilterField.Area : 0);
            return new NativeFilter { fields = (uint)fields, layer = Layer.GetValueOrDefault(), first_id = FirstId, last_id = LastId, area = Area.GetValueOrDefault() };
        }
    }

    /// <summary>An object's rules, from a read or a scan.</summary>
    public struct Rules
    {
        /// <summary>Null if it has none, and for a player if it is another.</summary>
        public string Owner;
        public Reserved Reserved;
        public Movement Movement;
        /// <summary>Bit n is set if it has private property n.</summary>
        public ulong PrivatePropertyMask;

        internal Rules(NativeRules native)
        {
            ReadOnlySpan<byte> owner = Marshaller.Span(native.owner);
            Owner = owner.IsEmpty ? null : Encoding.UTF8.GetString(owner.ToArray());
            Reserved = new Reserved(native.reserved);
            Movement = new Movement(native.movement);
            PrivatePropertyMask = native.private_properties;
        }
    }
}
