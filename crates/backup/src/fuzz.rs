use meridian_fuzz::{Grammar, fuzz_decoder};
use meridian_world::Land;

use crate::Backup;

#[test]
fn backup_files() {
    let valid = [r#"{"format":1,"objects":2,"revocations":1,"config":"name = \"town\"\n"}
{"avatar":9,"revoked":[7,8]}
{"id":7,"place":[1,2,3],"size_mm":100,"layer":7,"claimable":true}
{"id":9,"version":4,"place":[255999,0,0],"size_mm":1800,"rotation":[1,2,3],"data":"AP8=","avatar":true}
"#];
    let land = Land { columns: 2, rows: 1, region_side_mm: 256_000 };
    fuzz_decoder("backup files", Grammar::Text, &valid, |input| Backup::read(input, &land).is_ok());
}
