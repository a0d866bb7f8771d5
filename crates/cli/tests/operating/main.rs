//! An operator's stories, with real processes.

mod area_groups;
mod backup;
mod booking;
mod containers;
mod credentials;
mod damage;
mod drill;
mod durability;
mod failing_disk;
mod histories;
mod lifetime;
mod logs;
mod monitoring;
mod one_area;
mod one_instant;
mod private_properties;
mod recovery;
mod replacement;
mod slow_imports;
mod stage;
mod stored_rules;
mod suspend;
mod up;
mod upgrade;
mod waits;
