use meridian_fuzz::{Grammar, fuzz_decoder};

use super::*;

#[test]
fn scripts() {
    let valid = [format!(
        "{HEADER}\n1,avatar,spawn,0,10,20,0,1800,0\n1,avatar,glide,900,5000,20,0,1800,10\n\
         1,avatar,jump,950,7,7,7,1800,0\n2,object,spawn,5,0,0,0,100,0\n2,object,leave,9,0,0,0,100,0\n"
    )];
    let land = Land { columns: 2, rows: 1, region_side_mm: 256_000 };
    fuzz_decoder("scripts", Grammar::Text, &valid, |input| {
        let Ok(tracks) = read_moves(Path::new(MOVES_FILE), input, &land) else { return false };
        let places = tracks.iter().flat_map(|track| [0, 7, 899].map(|t_ms| track.place_at(t_ms)));
        assert!(places.flatten().all(|place| land.contains(place)));
        true
    });
}

#[test]
fn actions() {
    let moves = format!("{HEADER}\n1,avatar,spawn,0,50,50,0,1,0\n2,object,spawn,5,0,0,0,100,0\n");
    let land = Land { columns: 2, rows: 1, region_side_mm: 100 };
    let tracks = read_moves(Path::new(MOVES_FILE), moves.as_bytes(), &land).unwrap();
    let valid = ["id,t_ms,action,arguments\n1,0,subscribe,0,0,99,99\n1,7,emit,8,900\n\
                  2,5,layer,3\n2,9,property,63,1000\n2,9,claim,1\n"];
    fuzz_decoder("script_actions", Grammar::Text, &valid, |input| {
        let (text, mut tracks) = (String::from_utf8_lossy(input), tracks.clone());
        let is_valid = actions::parse(Path::new(ACTIONS_FILE), &text, &land, &mut tracks).is_ok();
        tracks.iter().flat_map(Track::changes).for_each(drop);
        is_valid
    });
}
