//! An update, an event or a child is given to another life of its id, or to a parent that the child has left.

use meridian_checker::{Excuse, Promise::*, Scope};
use meridian_world::{Edit, Emission, ObjectId};

use crate::{groups::*, story::*};

#[test]
fn a_new_life_may_not_come_as_an_update() {
    for (is_update, broken) in [(false, &[][..]), (true, &[Stream])] {
        let mut story = street();
        story.write(3000, POST, Edit::Delete);
        story.write(3005, POST, create(121_000));
        let mut story = story.serve();
        let post = story.version(POST, 3);
        story.frame(3100).events = match is_update {
            true => vec![Event::Update(post)],
            false => vec![Event::Leave(post.id), Event::Enter(post)],
        };
        story.check(broken);
    }
}

#[test]
fn an_event_must_be_of_a_life_that_is_in_the_set() {
    for (payload, broken) in [(1, &[][..]), (2, &[Stream]), (3, &[])] {
        let mut story = street();
        for life in 1..=3 {
            if life > 1 {
                story.write(3000, POST, Edit::Delete);
                story.write(3000, POST, create(120_000));
            }
            let emission = Emission { payload: [life][..].into(), ..Emission::default() };
            story.write(3000, POST, Edit::Emit(emission.into()));
        }
        let mut story = story.serve();
        let (post, event) = (story.version(POST, 5), Event::Heard(ObjectId(POST), vec![payload]));
        story.frame(3100).events = vec![Event::Leave(post.id), Event::Enter(post), event];
        excuse(story, Scope::Everything).check(broken);
    }
}

fn excuse(mut story: Story, scope: Scope) -> Story {
    story.run.excuses.push(Excuse { from: ms(500), until: ms(4000), scope });
    story
}

/// The lamp goes to the post, and then the cart moves. The witness gets the cart's news at `cart_ms`, and the lamp's at 4 s.
fn parting(cart_ms: u64) -> Story {
    let mut story = street();
    story.write(3000, LAMP, attach(POST));
    story.write(3200, CART, move_to(111_000));
    let mut story = story.serve();
    [3100, 3300].into_iter().for_each(|at| story.frame(at).events.clear());
    let [cart, lamp] = [CART, LAMP].map(|id| story.version(id, 2));
    story.frame(cart_ms).events.push(Event::Update(cart));
    story.frame(4000).events.push(Event::Update(lamp));
    story
}

#[test]
fn no_fault_lets_a_parent_carry_a_child_that_has_just_left_it() {
    excuse(parting(4000), Scope::Everything).check(&[]);
    excuse(parting(3300), Scope::Everything).check(&[WrongState]);
}

#[test]
fn no_stopped_region_lets_a_parent_carry_a_child_that_has_left_it() {
    excuse(parting(3600), Scope::Everything).check(&[WrongState]);
    excuse(parting(3600), Scope::Overload).check(&[WrongState]);
}
