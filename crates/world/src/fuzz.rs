use meridian_fuzz::{Grammar, fuzz_decoder};

use crate::{ObjectId, World};

#[test]
fn world_configs() {
    let valid = [
        "name = 'town'\nregions = [4, 2]\nregion_side_m = 256\nthreshold = 0.02\n",
        "name = \"é\"\nregions = [256, 256]\nregion_side_m = 1.5\nthreshold = 1\navatar_grace_ms = 1000\n",
    ];
    fuzz_decoder("world configs", Grammar::Text, &valid, |input| {
        let Ok(world) = World::from_toml(&String::from_utf8_lossy(input)) else { return false };
        world.land.area_of(world.land.home_of(ObjectId::MAX));
        world.threshold.sight(crate::MAX_SIZE_MM);
        assert_eq!(World::from_toml(&world.to_toml()), Ok(world));
        true
    });
}
