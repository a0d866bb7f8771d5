using System;
using System.Collections.Generic;
using System.Runtime.InteropServices;
using System.Text;

namespace Meridian
{
    /// <summary>
    /// Lays one call's arguments out in native memory, which makes no garbage. The library copies
    /// them, so they are freed as soon as it returns.
    /// </summary>
    internal sealed unsafe class Marshaller
    {
        readonly List<IntPtr> blocks = new List<IntPtr>();

        public static string Text(byte* text)
        {
            int length = 0;
            while (text[length] != 0) length++;
            return Encoding.UTF8.GetString(text, length);
        }

        public static ReadOnlySpan<byte> Span(NativeBytes bytes)
        {
            return new ReadOnlySpan<byte>(bytes.data, (int)bytes.length);
        }

        public void Free()
        {
            foreach (IntPtr block in blocks) Marshal.FreeHGlobal(block);
            blocks.Clear();
        }

        public NativeOptions Copy(Options options)
        {
            string[] names = options.Servers ?? Array.Empty<string>();
            NativeChange* login = null;
            if (options.Login.HasValue)
            {
                login = (NativeChange*)Allocate(sizeof(NativeChange));
                *login = Copy(Verb.Login, options.Login.Value);
            }
            return new NativeOptions
            {
                abi_version = Native.ABI_VERSION,
                servers = Copy(names, "a server"),
                server_count = (UIntPtr)names.Length,
                token = Copy(options.Token, "Token"),
                trusted_pem = Copy(options.TrustedPem, "TrustedPem"),
                login = login,
                budget_bytes_per_s = options.BudgetBytesPerS,
                patience_ms = options.PatienceMs,
                teleport_mm = options.TeleportMm,
                longest_glide_ms = options.LongestGlideMs,
                max_waiting_events = options.MaxWaitingEvents,
            };
        }

        public NativeChange Copy(Verb verb, Change change)
        {
            var native = new NativeChange
            {
                verb = (uint)verb,
                fields = change.Threshold == null ? 0 : (uint)Field.Threshold,
                id = change.Id,
                threshold = Copy(change.Threshold, "Threshold"),
                access = (uint)change.Access,
                access_layer = change.AccessLayer,
                control = (uint)change.Control,
                holder = change.Holder,
                term = change.Term,
            };
            native.expected_version = Note(change.ExpectedVersion, Field.ExpectedVersion, ref native);
            native.place = Note(change.Place, Field.Place, ref native);
            native.size_mm = Note(change.SizeMm, Field.Size, ref native);
            native.rotation = Note(change.Rotation, Field.Rotation, ref native);
            Payload data = change.Data.GetValueOrDefault();
            if (data.IsGiven) native.fields |= (uint)Field.Data;
            native.data = Copy((ReadOnlyMemory<byte>)data);
            native.parent = Note(change.Parent, Field.Parent, ref native);
            native.offset = Note(change.Offset, Field.Offset, ref native);
            native.layer = Note(change.Layer, Field.Layer, ref native);
            native.radius_mm = Note(change.RadiusMm, Field.Radius, ref native);
            native.area = Note(change.Area, Field.Area, ref native);

            native.properties = Copy(change.Properties, out native.property_count);
            uint[] layers = change.SeenLayers ?? Array.Empty<uint>();
            native.seen_layers = (uint*)Allocate(layers.Length * sizeof(uint));
            native.seen_layer_count = (UIntPtr)layers.Length;
            for (int i = 0; i < layers.Length; i++) native.seen_layers[i] = layers[i];
            CopyOutfit(change.Outfit ?? Array.Empty<Garment>(), ref native);
            CopyRules(change, ref native);
            CopyExpected(change.Expected, ref native);
            return native;
        }

        public NativeChange* Copy(Change[] updates)
        {
            var copies = (NativeChange*)Allocate(updates.Length * sizeof(NativeChange));
            for (int i = 0; i < updates.Length; i++) copies[i] = Copy(Verb.Update, updates[i]);
            return copies;
        }

        public byte** Copy(string[] texts, string name)
        {
            var copies = (byte**)Allocate(texts.Length * sizeof(byte*));
            for (int i = 0; i < texts.Length; i++) copies[i] = Copy(texts[i], name);
            return copies;
        }

        NativeProperty* Copy(ReadOnlyMemory<Property> given, out UIntPtr count)
        {
            Span<Property> properties = MemoryMarshal.AsMemory(given).Span;
            var copies = (NativeProperty*)Allocate(properties.Length * sizeof(NativeProperty));
            count = (UIntPtr)properties.Length;
            for (int i = 0; i < properties.Length; i++)
            {
                Property property = properties[i];
                copies[i] = new NativeProperty { number = property.Number, value = Copy(property.Value) };
            }
            return copies;
        }

        void CopyExpected(Expected expected, ref NativeChange native)
        {
            native.expected_properties = Copy(expected.Properties, out native.expected_property_count);
            native.expected_private_properties = Copy(expected.PrivateProperties, out native.expected_private_property_count);
            if (expected.Owner != null) native.fields |= (uint)Field.ExpectedOwner;
            if (expected.Owner != "") native.expected_owner = Copy(expected.Owner, "Expected.Owner");
        }

        void CopyOutfit(Garment[] outfit, ref NativeChange native)
        {
            native.outfit = (NativeGarment*)Allocate(outfit.Length * sizeof(NativeGarment));
            native.garment_count = (UIntPtr)outfit.Length;
            for (int i = 0; i < outfit.Length; i++)
            {
                Garment it = outfit[i];
                native.outfit[i] = new NativeGarment { slot = it.Slot, offset = it.Offset, rotation = it.Rotation, size_mm = it.SizeMm, data = Copy(it.Data) };
            }
        }

        void CopyRules(Change change, ref NativeChange native)
        {
            native.featured = Note(change.IsFeatured, Field.Featured, ref native) ? 1u : 0;
            native.reserved = Note(change.Reserved, Field.Reserved, ref native).ToNative();
            native.movement = Note(change.Movement, Field.Movement, ref native).ToNative();
            if (change.IsForAvatar) native.fields |= (uint)Field.ForAvatar;
            if (change.Owner != null) native.fields |= (uint)Field.Owner;
            if (change.Owner != "") native.owner = Copy(change.Owner, "Owner");
            native.private_properties = Copy(change.PrivateProperties, out native.private_property_count);
        }

        public byte* Copy(string text, string name)
        {
            if (text == null) return null;
            if (text.IndexOf('\0') >= 0) throw new MeridianException(Status.InvalidArgument, name + " has a zero character, at which it would be cut short");
            int length = Encoding.UTF8.GetByteCount(text);
            var bytes = (byte*)Allocate(length + 1);
            fixed (char* chars = text) Encoding.UTF8.GetBytes(chars, text.Length, bytes, length);
            bytes[length] = 0;
            return bytes;
        }

        static T Note<T>(T? value, Field field, ref NativeChange change) where T : struct
        {
            if (value.HasValue) change.fields |= (uint)field;
            return value.GetValueOrDefault();
        }

        NativeBytes Copy(ReadOnlyMemory<byte> bytes)
        {
            var data = (byte*)Allocate(bytes.Length);
            bytes.Span.CopyTo(new Span<byte>(data, bytes.Length));
            return new NativeBytes { data = data, length = (UIntPtr)bytes.Length };
        }

        void* Allocate(int length)
        {
            if (length == 0) return null;
            blocks.Add(Marshal.AllocHGlobal(length));
            return (void*)blocks[blocks.Count - 1];
        }
    }
}
