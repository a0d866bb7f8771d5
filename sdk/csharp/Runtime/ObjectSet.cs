using System;
using System.Collections.Generic;

namespace Meridian
{
    /// <summary>What the viewer sees, as of the last poll. Nothing here makes garbage.</summary>
    public sealed unsafe class ObjectSet
    {
        readonly Handle handle;
        NativeObject[] objects = Array.Empty<NativeObject>();

        internal ObjectSet(Handle handle)
        {
            this.handle = handle;
        }

        public int Count
        {
            get
            {
                UIntPtr count;
                handle.Check(Native.meridian_objects(handle.Pointer, null, UIntPtr.Zero, &count));
                return (int)count;
            }
        }

        public bool TryGet(ulong id, out WorldObject found)
        {
            var native = new NativeObject();
            bool isFound = handle.Found(Native.meridian_object(handle.Pointer, id, &native));
            found = new WorldObject(&native, handle);
            return isFound;
        }

        /// <summary>Replaces what the list holds with the whole set, in no particular order.</summary>
        public void CopyTo(List<WorldObject> list)
        {
            var count = (UIntPtr)Grow(ref objects);
            list.Clear();
            fixed (NativeObject* first = objects)
            {
                handle.Check(Native.meridian_objects(handle.Pointer, first, count, &count));
                for (int i = 0; i < (int)count; i++) list.Add(new WorldObject(first + i, handle));
            }
        }

        /// <summary>Where an object is in the world, whatever it hangs from, exactly as the servers have it.</summary>
        public bool TryGetWorldPose(ulong id, out ExactPose pose)
        {
            fixed (ExactPose* to = &pose) return handle.Found(Native.meridian_world_pose(handle.Pointer, id, to));
        }

        /// <summary>
        /// Where to draw an object. It glides to its newest pose, about one update behind. A child is
        /// drawn on its parent, wherever that is being drawn.
        /// </summary>
        public bool TryGetDrawPose(ulong id, out DrawPose pose)
        {
            fixed (DrawPose* to = &pose) return handle.Found(Native.meridian_draw_pose(handle.Pointer, id, to));
        }

        /// <summary>The same for the whole set in one call. It grows the array if need be, and returns the count.</summary>
        public int GetDrawPoses(ref DrawPose[] poses)
        {
            var count = (UIntPtr)Grow(ref poses);
            fixed (DrawPose* first = poses) handle.Check(Native.meridian_draw_poses(handle.Pointer, first, count, &count));
            return (int)count;
        }

        int Grow<T>(ref T[] array)
        {
            int count = Count;
            if (array == null || array.Length < count) array = new T[count + count / 2];
            return count;
        }
    }
}
