using System;

namespace Meridian
{
    /// <summary>
    /// One version of one object. You may keep it, but its data, properties, outfit, rules and area are lent only
    /// until the next poll. Asking for them later throws, and a span must not be used after it.
    /// </summary>
    public unsafe struct WorldObject
    {
        readonly NativeObject native;
        readonly Handle lender;
        readonly long loan;

        internal WorldObject(NativeObject* native, Handle lender)
        {
            this.native = *native;
            this.lender = lender;
            loan = lender.Loan;
        }

        public ulong Id => native.id;
        public ulong Version => native.version;
        /// <summary>The object that it hangs from, or 0.</summary>
        public ulong Parent => native.parent;
        /// <summary>Relative to its parent, if it has one.</summary>
        public Place Place => native.pose.place;
        /// <summary>Relative to its parent, if it has one.</summary>
        public Rotation Rotation => native.pose.rotation;
        public uint SizeMm => native.pose.size_mm;
        public uint Layer => native.layer;
        public bool IsAvatar => Has(ObjectFlag.Avatar);
        /// <summary>Whether a player may claim it while it has no holder.</summary>
        public bool IsClaimable => Has(ObjectFlag.Claimable);
        public bool IsHeld => Has(ObjectFlag.Held);
        /// <summary>Only a read or a scan says so.</summary>
        public bool IsFeatured => Has(ObjectFlag.Featured);
        /// <summary>The avatar that has control. It is 0 if none has, and for a player if another has.</summary>
        public ulong Holder => native.holder;
        /// <summary>The term of control, to name in a claim or in a holder's change.</summary>
        public ulong Term => native.term;
        /// <summary>Bit n is set if it has property n.</summary>
        public ulong PropertyMask => native.properties;

        public ReadOnlySpan<byte> Data => Marshaller.Span(Lent().data);

        /// <summary>The area of a subscription's camera, from a read or a scan.</summary>
        public Area? Area
        {
            get
            {
                NativeObject lent = Lent();
                Area area;
                return lender.Found(Native.meridian_object_area(&lent, &area)) ? area : (Area?)null;
            }
        }

        /// <summary>The game's rules for it, from a read or a scan.</summary>
        public Rules Rules
        {
            get
            {
                NativeObject lent = Lent();
                NativeRules rules;
                lender.Check(Native.meridian_object_rules(&lent, &rules));
                return new Rules(rules);
            }
        }

        /// <summary>A copy of all that it wears, in rising order of slot.</summary>
        public Garment[] CopyOutfit()
        {
            if (!Has(ObjectFlag.HasOutfit)) return Array.Empty<Garment>();
            NativeObject lent = Lent();
            NativeGarment* garments = stackalloc NativeGarment[Garment.Slots];
            UIntPtr count;
            lender.Check(Native.meridian_outfit(&lent, garments, (UIntPtr)Garment.Slots, &count));
            var outfit = new Garment[(int)count];
            for (int i = 0; i < outfit.Length; i++) outfit[i] = new Garment(garments[i]);
            return outfit;
        }

        /// <summary>A property's value, which is empty if it has none with this number.</summary>
        public ReadOnlySpan<byte> Property(byte number)
        {
            NativeObject lent = Lent();
            NativeBytes value;
            lender.Check(Native.meridian_property(&lent, number, &value));
            return Marshaller.Span(value);
        }

        /// <summary>The same for a private property, from a read or a scan.</summary>
        public ReadOnlySpan<byte> PrivateProperty(byte number)
        {
            NativeObject lent = Lent();
            NativeBytes value;
            lender.Check(Native.meridian_private_property(&lent, number, &value));
            return Marshaller.Span(value);
        }

        bool Has(ObjectFlag flag) => (native.flags & (uint)flag) != 0;

        NativeObject Lent()
        {
            lender.CheckLoan(loan);
            return native;
        }
    }
}
