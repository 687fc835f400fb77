import decimal

import pytest
import sqlalchemy as sa
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy import orm

from tests.cluster.harness import HOST, query

Base = orm.declarative_base()


class Customer(Base):
    __tablename__ = "customers"
    id = sa.Column(sa.Integer, primary_key=True)
    email = sa.Column(sa.String(80), unique=True, nullable=False)
    is_active = sa.Column(sa.Boolean, default=True)
    created = sa.Column(sa.DateTime, server_default=sa.func.now())
    orders = orm.relationship("Order", cascade="all, delete-orphan")


class Order(Base):
    __tablename__ = "orders"
    id = sa.Column(sa.Integer, primary_key=True)
    customer_id = sa.Column(sa.ForeignKey("customers.id", ondelete="CASCADE"), nullable=False)
    state = sa.Column(sa.Enum("open", "paid"), default="open", index=True)
    total = sa.Column(sa.Numeric(10, 2))


@pytest.fixture(params=["pymysql", "mysqldb"])
def engine(request, login):
    url = sa.engine.URL.create(
        f"mysql+{request.param}", login.user, login.password, HOST, login.port, login.database
    )
    created_engine = sa.create_engine(url, pool_pre_ping=True, isolation_level="READ COMMITTED")
    Base.metadata.create_all(created_engine)
    yield created_engine
    Base.metadata.drop_all(created_engine)
    created_engine.dispose()


def test_orm_queries(engine):
    with orm.Session(engine) as session:
        for index in range(6):
            orders = [Order(total=total + decimal.Decimal("0.25")) for total in range(index)]
            session.add(Customer(email=f"User{index}@example.com", orders=orders))
        session.commit()
        with pytest.raises(sa.exc.IntegrityError), session.begin_nested():
            session.add(Customer(email="user1@example.com"))

        customers = session.query(Customer).order_by(Customer.email)
        assert customers.filter(Customer.email.ilike("USER%")).count() == 6
        page = customers.options(orm.joinedload(Customer.orders))[2:4]
        assert [len(customer.orders) for customer in page] == [2, 3]
        assert customers.filter(~Customer.orders.any()).one().email == "User0@example.com"
        assert session.query(customers.filter(Customer.id.in_([])).exists()).scalar() is False
        assert session.query(sa.func.sum(Order.total)).scalar() == decimal.Decimal("23.75")

        session.delete(customers.with_for_update().all()[-1])
        assert session.query(Order).update({"state": "paid"}) == 10
        session.commit()


def test_reflection_after_a_migration(engine, login):
    with engine.connect() as connection:
        operations = Operations(MigrationContext.configure(connection))
        operations.add_column("orders", sa.Column("note", sa.String(10), server_default="none"))
        operations.alter_column("orders", "note", new_column_name="remark", type_=sa.String(50))
        operations.alter_column("orders", "total", type_=sa.Numeric(12, 2), nullable=False)
        operations.drop_column("customers", "is_active")

    inspector = sa.inspect(engine)
    assert login.database in inspector.get_schema_names()
    assert inspector.get_table_names() == ["customers", "orders"]
    columns = {column["name"]: column for column in inspector.get_columns("orders")}
    assert list(columns) == ["id", "customer_id", "state", "total", "remark"]
    assert columns["id"]["autoincrement"] and columns["state"]["type"].enums == ["open", "paid"]
    assert (columns["total"]["type"].precision, columns["total"]["nullable"]) == (12, False)
    (key,) = inspector.get_foreign_keys("orders")
    assert (key["referred_table"], key["options"]) == ("customers", {"ondelete": "CASCADE"})
    assert inspector.get_unique_constraints("customers")[0]["column_names"] == ["email"]
    assert "ix_orders_state" in [index["name"] for index in inspector.get_indexes("orders")]


@pytest.mark.parametrize("engine", ["pymysql"], indirect=True)
def test_global_index_is_reflected(engine, connection):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, code INT, GLOBAL KEY by_code (code))")
    query(connection, "CREATE UNIQUE GLOBAL INDEX by_both ON t (code, id) COMMENT 'a' INVISIBLE")
    indexes = {index["name"]: index["unique"] for index in sa.inspect(engine).get_indexes("t")}
    assert indexes == {"by_both": True, "by_code": False}
