using System;

namespace Meridian
{
    /// <summary>What a request sets. Whatever is left null or 0 is left out.</summary>
    public struct Change
    {
        /// <summary>The layer to log in on as a camera, which is a viewer that nobody sees.</summary>
        public const uint CameraLayer = Native.CAMERA_LAYER;

        public ulong Id;
        /// <summary>Make the change only if the object is at exactly this version.</summary>
        public ulong? ExpectedVersion;
        /// <summary>A place in the world, for an object that has no parent.</summary>
        public Place? Place;
        public uint? SizeMm;
        public Rotation? Rotation;
        /// <summary>The object's opaque bytes, or an event's payload. An empty array erases the saved bytes, and a null one keeps them.</summary>
        public Payload? Data;
        /// <summary>The properties to set. The rest are kept.</summary>
        public ReadOnlyMemory<Property> Properties;
        /// <summary>The object to hang from, or 0 to detach. It stays where it is unless told otherwise.</summary>
        public ulong? Parent;
        /// <summary>A place relative to the parent.</summary>
        public Place? Offset;
        public uint? Layer;
        /// <summary>The viewer's own threshold, as a decimal such as "0.05". Empty means the world's.</summary>
        public string Threshold;
        /// <summary>For a service's login: the private layers that it sees.</summary>
        public uint[] SeenLayers;
        /// <summary>For a service: whether this avatar may see the <see cref="AccessLayer"/>.</summary>
        public AccessVerb Access;
        public uint AccessLayer;
        public ControlVerb Control;
        /// <summary>Whom a service gives control to, or acts for. A player leaves it 0.</summary>
        public ulong Holder;
        /// <summary>The term of control in which a player acts.</summary>
        public ulong Term;
        /// <summary>Only viewers no farther than this get the event.</summary>
        public uint? RadiusMm;
        /// <summary>In a service's login, subscribes to this area. In an update, moves the subscription.</summary>
        public Area? Area;
        /// <summary>For an avatar: the garments to put on or take off. A login names all that it wears.</summary>
        public Garment[] Outfit;
        /// <summary>This and the rest are for a service. Whether crowds get the object's changes promptly.</summary>
        public bool? IsFeatured;
        /// <summary>The account whose it is. Empty means none.</summary>
        public string Owner;
        public Reserved? Reserved;
        public Movement? Movement;
        /// <summary>The id is an avatar's, which may be logged out.</summary>
        public bool IsForAvatar;
        /// <summary>The values to set that no other player is sent. The rest are kept.</summary>
        public ReadOnlyMemory<Property> PrivateProperties;
        /// <summary>Make the update or the deletion only if the object has these values.</summary>
        public Expected Expected;
    }

    /// <summary>What an object must have as a service's change commits, however it has moved meanwhile.</summary>
    public struct Expected
    {
        /// <summary>An empty value stands for none.</summary>
        public ReadOnlyMemory<Property> Properties, PrivateProperties;
        /// <summary>
        /// An account. Any owner passes until this is assigned. Null, which a read gives for no owner, expects none, as
        /// does an empty string.
        /// </summary>
        public string Owner
        {
            get => owner;
            set => owner = value ?? "";
        }

        string owner;
    }

    /// <summary>A property to set. An empty value clears it.</summary>
    public struct Property
    {
        public byte Number;
        public ReadOnlyMemory<byte> Value;

        public Property(byte number, ReadOnlyMemory<byte> value)
        {
            Number = number;
            Value = value;
        }
    }
}
